# A thread that outlasted its refused request still committed its rows

**Found by** an independent check of the fixes to reads.

**How it showed.** The view answered 403, and a thread with its context then deleted a row at both sites.

**Cause.** Such a thread was refused only while the request's transaction was open.

**Fix.** Its commit is also refused once the request has been undone.

**Cost.** None.

**Test.** `a_thread_that_outlasts_its_refused_request_commits_no_row`, in tests/adoption/answering.py.
