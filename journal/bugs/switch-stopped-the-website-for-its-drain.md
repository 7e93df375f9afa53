# A switch stopped a website under `run` for its whole drain

**Found by** an independent check of applications behind the gateway.

**How it showed.** With one upload 75 s behind, neither site took a save for 77 s. The switch ended `done`, with a pause of 0.08 s.

**Cause.** Jobs were taken to be workers that nobody waits for. So a switch stopped them before it drained, and neither its limit nor its report counted that time. The manual runs the website itself as a job.

**Fix.** The scribe asks for the stop once it has drained, and drains on until a controller of either site says that the jobs have ended. It asks earlier only after half of the drain timeout, and only if the backlog would fit the pause were nothing more written. The limit runs from that request, less 1.5 s for starting the jobs again, and a switch that would pass it aborts. The reported pause ends when the writer's jobs have started, or when a `health` hook that had to wait has passed. If a job does not start at the new site, the switch goes back.

An independent check of this fix found three gaps. A website that was slow to exit stayed down through the abort, so an abort now kills a job that is still winding down. One that crashed at each start, or whose runner had died during the drain, counted as started. Each program that was stopped must now run for 2 s at the new site, or end with code 0.

A flag that marks a job as the website was rejected, since whoever forgot it would get the old outage.

**Cost.** A worker that is slow to stop now lengthens the pause, and can abort a switch with a short `--max-pause-s`. With jobs, a limit of under about 4 s is too short. A switch answers about three seconds later, once the jobs have started.

**Test.** `test_a_website_runs_until_the_drain_has_ended_and_its_gap_is_the_pause` and the seven after it, in tests/simulation/test_jobs.py.
