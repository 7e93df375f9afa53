# Django took an absent file for a deleted one

**Found by** an independent check of the guard and the Django package (K119 and K121).

**How it showed.** A repeated delete waited for no reader, and the delete of a file that only the other site had was undone by the rejoin.

**Cause.** `Storage.delete` returned when it found nothing.

**Fix.** It writes a tombstone, on condition that the file is still absent. It does so at once: deferring it to the commit would turn the usual delete before a first save into a replacement, which needs an adopted row. The price is that a request which then rolls back has still left that tombstone.

**Cost.** Such a delete is a write, and is refused at a site that writes alone.

**Test.** See `the_delete_of_an_absent_file_leaves_a_tombstone`, in tests/adoption/answering.py.
