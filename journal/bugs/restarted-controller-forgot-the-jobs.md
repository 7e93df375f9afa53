# A switch was `done` to a crashing job, once its controller had restarted

**Found by** an independent check of the fixes for jobs.

**How it showed.** The new site's controller was killed as the old site's job stopped, and was started again once writes had opened. The job exited at each start, and the switch ended `done` in four runs of four. Without the restart it goes back. With a healthy job, one such switch reported a pause of 2.6 s for a gap of about 4 s.

**Cause.** A controller waited only for the programs whose runners were still stopping. One that came late saw none, and so waited for none.

**Fix.** Each runner says how long ago a switch had it stop, until its job starts again, and how long its job has run. A controller that takes a switch over hears from every runner, and takes the programs and the pause from their word.

The operation's record could have kept the programs. But a controller that dies as the jobs stop has not saved when that was, so the pause would still have been wrong.

**Cost.** A controller that has just started waits up to 4 s for the runners before it judges the jobs. Runners of 0.7.0 say nothing of this, and are treated as before.

**Test.** `test_no_switch_is_done_to_a_crashing_job_though_its_controller_restarts` and `test_a_controller_that_comes_late_reports_the_whole_gap_of_a_healthy_job`, in tests/simulation/test_jobs.py.
