# Inside `reading()`, Django's cache served rows that had been deleted since the job began

**Found by** an independent check of applications and their connectors.

**How it showed.** Ten seconds after a delete, the job's query found no row, and its `cache.get` returned it.

**Cause.** A job or a request judged every entry by the view with which it began. A job's queries were not checked again either.

**Fix.** Each read of the cache, and each query of a job, takes the process's last view if the lease has brought no news since, and otherwise a new one. A scope still finds the locks that it has taken itself.

**Cost.** At most one more query in a process for each renewal of its lease. A job at a site that is cut off now gets `Unavailable`.

**Test.** `a_delete_voids_an_entry_for_a_job_or_a_request_that_began_before_it`, in tests/adoption/answering.py.
