# One stray body made a report read most of a stall's lost bodies

**Found by** CI, on c564f88d, once other changes had shifted a script's timing.

**How it showed.** A report looked for 282 bodies where its test allows 179.

**Cause.** It samples the bodies of lost writes, and read all those before the last sampled one that was there. Nine of 360 had got through the stall, and the sample now met a late one.

**Fix.** It reads all before the last two in a row that are there, and after that only the run that follows a stray one. As before, a body that is not read only adds a store to a line that is listed anyway.

**Test.** `test_a_report_reads_only_its_own_cells_losses_and_few_of_the_bodies_that_a_stall_has_lost`, in tests/simulation/test_many_cells.py, is unchanged.
