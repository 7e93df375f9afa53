# A job kept rows in memory that a rejoin had deleted

**Found by** an independent check of the caches and the jobs.

**How it showed.** A site went on alone, and its job read a row whose delete it had missed. The rejoin deleted the row and emptied the application's cache. The job ran on with its own copy.

**Cause.** A runner starts its job afresh only when the writer moves, and heard nothing of a repair.

**Fix.** Once a rejoin or an operator's choice has deleted adopted rows, it raises the mark `jobs` in the journal's state, before their findings end. A runner hears that with its lease. It stops a job that is older than the mark, as for a switch, and starts it again. A repair that only changes rows restarts nothing, as another process's edit would not.

The mark of the tables' cache was not used. It also rises when a database's takeover undoes a transaction in flight, and a website would then have been restarted at each takeover.

**Cost.** A job that is the website is down for its grace and about a second, at such a rejoin and at each choice of a stranded delete. The rejoin does not wait for that.

**Test.** `test_a_job_is_restarted_once_a_rejoin_has_deleted_a_row_that_it_may_have_in_memory` and `test_a_rejoin_stops_a_job_gently_and_once_and_only_for_a_delete`, in tests/simulation/test_jobs.py.
