# No delete voided what Django had read before `reading()` and cached inside it

**Found by** an independent check of applications and their connectors.

**How it showed.** A command listed the pages, and cached the list inside `reading()`. The wiki went on listing a deleted page.

**Cause.** A job began with no sources.

**Fix.** It begins with what its thread has read outside any job, under the tokens of that time. Of the tables that other jobs have read it takes the present tokens. Their old tokens would be safer, but a worker could then cache nothing after its first delete. So a row that one job reads, and that is deleted before a later job begins and caches it, is still served.

**Cost.** A job's entries depend on more tables, until `close_old_connections()`.

**Test.** `a_delete_voids_what_was_read_before_the_job_that_caches_it` and `a_worker_goes_on_caching_after_a_delete`, in tests/adoption/answering.py.
