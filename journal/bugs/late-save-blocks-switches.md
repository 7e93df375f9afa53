# A file that was saved as its request ended made every switch abort

**Found by.** An independent check of the clients.

**How it showed.** Clients hung up on an upload that ran in `asyncio.to_thread`. Each switch then aborted until Django was restarted, and the files of 117 of 150 undone requests stayed.

**Cause.** The thread told switches to wait for its request after the request had closed, so nobody ended the wait. And its put was still under way when the request removed its files.

**Fix.** Closing and announcing a file take one lock, and a closed request announces nothing. An undone request waits for its saves before it removes its files, and those saves raise `Unavailable`.

**Cost.** A failed request's answer waits for a save that is under way.

**Test.** In `tests/adoption/test_django_answers.py`, `a_job_that_outlives_its_request_holds_up_no_switch` and `a_save_that_its_undone_view_left_running_is_taken_back`.
