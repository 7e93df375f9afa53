# Large puts waited at every turn of a lag

**Found by** a study of an outside load with real sizes, in which puts above `carry_bytes` were three quarters of those that took over 1.5 s.

**How it showed.** Only a process's first large puts should wait for a standby that lags. Under a lag that lets a burst through every few seconds, those of every turn waited 1.5 s, and then went bare.

**Cause.** One prompt trial call brought a lane back, and one stored upload reset its rest. A burst gives both.

**Fix.** A lane comes back once every trial of a whole second has been prompt. Each relapse within 10 s doubles that time, up to 8 s.

**Cost.** After a lag has ended, large puts stay bare about a second longer, or are refused under `at_risk_seconds = 0`. Those that a burst used to let through are bare too. [The page on real sizes](../real-sizes.md#a-lane-that-comes-and-goes) counts them.

**Test.** `test_a_lag_that_comes_and_goes_delays_only_the_first_puts`, in tests/simulation/test_uploads.py.
