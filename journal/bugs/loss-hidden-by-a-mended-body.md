# A lost write was hidden by the finding of its mended body

**Found by** the simulator, in storms that restore the writer's rows while the other site is given up on. It has not been shown on real stores.

**How it showed.** A page's body was damaged, listed under `damage` and restored. The writer's database then went back past that write, which the other site lacked.
The acknowledged write was gone, its only line said `restored`, and `reconcile` said that no finding was open.

**Cause.** A finding is known by its key, its report and its version, and two copies merge by rank. The open line of the loss ranked below the ended line of the body, so it was dropped each time that it was recorded.

**Fix.** The line of a loss is recorded above any line of that write's body. If the body's line comes later, from the other site, the loss is unlisted again, and the controller lists it above that one.
Ranking every loss above every other finding would have needed no read, but would have reopened lines that 0.4.0 had ended.

**Cost.** One read of findings for each batch of losses.

**Test.** `test_a_lost_write_is_listed_though_its_body_had_been_listed_and_mended` in tests/simulation/test_restored_rows.py.
