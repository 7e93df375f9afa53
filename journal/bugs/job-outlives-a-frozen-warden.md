# A job ran at both sites while its warden was frozen

**Found by** an independent check of the operator's tools, beside K211.

**How it showed.** Only the warden was stopped by a signal. A switch ended `done`, and 15 s later the job worked at both sites.

**Cause.** The runner left every deadline to the warden.

**Fix.** The runner kills a warden that is a quarter of a second past its deadline, which kills the job. Nothing can end a job whose runner and warden are both frozen while it runs on.

**Cost.** None.

**Test.** `test_a_job_ends_on_time_though_its_warden_is_frozen` in tests/cli/test_warden.py.
