# A job's repeated delete was undone by a failover

**Found by** an independent check of the guard and the Django package (K118).

**How it showed.** A second `QuerySet.delete` returned `(0, {})` while the first was unconfirmed, and a failover brought the row back.

**Cause.** Only the middleware installed the wrapper that sends an empty DELETE, and it acted only in a writing request.

**Fix.** The database backend installs it, and it acts on every guarded connection.

**Cost.** A delete that finds nothing takes a round trip, and is refused at the standby, in a job or a GET too.

**Test.** See `a_job_s_delete_that_finds_nothing_waits_too`, in tests/adoption/answering.py.
