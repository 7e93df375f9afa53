# No delete voided what Django had read before `reading()` and cached inside it

**Found by** an independent check of applications and their connectors.

**How it showed.** A command listed the pages, and cached the list inside `reading()`. The wiki went on listing a deleted page.

**Cause.** A job began with no sources.

**Fix.** It begins with what its thread has read outside any job, under the tokens of that time. Of the tables that other jobs have read it takes the present tokens. Their old tokens would be safer, but a worker could then cache nothing after its first delete. So a row that one job reads, and that is deleted before a later job begins and caches it, is still served.

**Cost.** A job's entries depend on more tables, until `close_old_connections()`.

**Test.** `a_delete_voids_what_was_read_before_the_job_that_caches_it` and `a_worker_goes_on_caching_after_a_delete`, in tests/adoption/answering.py.

**Still open, after a try.** With [a patch](../variants/jobs-keep-old-tokens.patch), a job keeps the old tokens of all that its thread has read. On a lab, `a_row_that_is_deleted_between_two_jobs_is_not_cached_by_the_second` then passes, and `a_worker_goes_on_caching_after_a_delete` fails: after one delete, no later job's entry is served, even of rows that it has just read. The patch also only moves the gap, since a value outlives `close_old_connections()` as easily as it does a job. So it was not kept.

No rule can pass both in general. Take two workers whose jobs make the same queries and store the same bytes, where one's come from a row that an earlier job read, and the other's are a constant. The cache sees the same calls from both. It must serve both entries or neither, and neither means that a process caches nothing after its first delete. Only the application can say where a value came from, and docs/django.md asks it not to cache rows from an earlier job.
