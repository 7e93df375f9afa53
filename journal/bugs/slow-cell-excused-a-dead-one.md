# A slow cell kept a switch from going back for a dead one

**Found by** an independent check of switches that owe bodies.

**How it showed.** One cell's bucket died during "copy the last bodies" while another's was slow. The dead cell refused puts for 49 s, twice, and only the drain timeout bounded that.

**Cause.** The step had one patience for the whole site, and any cell's gain renewed it.

**Fix.** Each cell has its own. A cell that refuses writes is found sooner still, [by the trial writes](refused-writes-hidden-in-the-last-copy.md).

**Cost.** A cell that gains nothing for 30 s sends the switch back, even if others that share its store are gaining.

**Test.** `test_a_slow_cell_s_gains_buy_no_time_for_one_that_has_stalled` in `tests/simulation/test_owed_bodies.py`.
