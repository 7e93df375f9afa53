# An upload was lost to a delete that had committed before it

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** One request locked a file's row and deleted the file. The next got the lock, was told by `exists` that the file was there, and answered 201. The file then went.

**Cause.** The lock goes at the commit, and the key is deleted two round trips later. A plain delete left nothing that others could wait for.

**Fix.** Each change of a file leaves a bookmark from before its commit until it is carried out. A request that may write, or a job, waits for it before it looks at the file. After 10 s a waiter calls a delete off, by taking its bookmark away or, if the delete has begun, by storing the file again. That delete answers 504. A lock held by the session would have gone with a connection whose process lives on.

**Cost.** Three local writes for each delete. A `GET` waits only if it has locked a row.

**Test.** `tests/adoption/test_django_answers.py`, `an_upload_is_not_lost_to_a_delete_that_has_committed`.
