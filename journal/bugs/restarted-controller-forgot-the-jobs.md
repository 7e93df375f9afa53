# A switch was `done` to a crashing job, once its controller had restarted

**Found by** an independent check of the fixes for jobs.

**How it showed.** The new site's controller was killed as the old site's job stopped, and was started again once writes had opened. The job exited at each start, and the switch ended `done` in four runs of four. Without the restart it goes back. With a healthy job, one such switch reported a pause of 2.6 s for a gap of about 4 s.

**Cause.** By reading, `JobPause.note` keeps only the old site's jobs that are still stopping. A controller that comes late sees none, and so waits for none.

**Fix.** None yet. The operation's record could keep the programs that were stopped.

**Test.** `test_no_switch_is_done_to_a_crashing_job_though_its_controller_restarts`, in tests/simulation/test_jobs.py, is expected to fail.
