# A job was served a deleted row that it had cached with `add`

**Found by** an independent check of the fixes to reads.

**How it showed.** The job's `cache.get` returned the row for as long as the job ran.

**Cause.** An `add` that follows no miss may be a lock, and a scope judged its own locks by the view with which it began.

**Fix.** A job does so only for what it added before it had read anything.

**Cost.** A job that takes a lock after a read no longer finds it once a row of that table is deleted. It can still delete it.

**Test.** `a_delete_voids_an_entry_for_a_job_or_a_request_that_began_before_it`, in tests/adoption/answering.py.
