# The standby keeps the row of an unanswered write that the writer has refused

**Found by** an independent check of the core, as a lead from reading the code. The simulator shows it. **It is open.**

**How it shows.** A write commits, its row reaches the standby, and its guard gets no answer. The writer's database is restored to the moment before the commit, which leaves no sign of a restore. The standby is cut off when the scribe asks it. The writer then serves the older revision, while the standby answers "unavailable" after a put, and "not found" after a delete. No line names the key. Nothing that was acknowledged is lost.

**Cause.** The scribe refuses a write that nobody acknowledged unless the standby says that it has the row. A refusal discards the body at both sites, and takes out no row.

**What was tried,** both for puts only.

| Attempt | Result |
| --- | --- |
| Refuse the put, and record it as a loss that needs no line, so that the standby sets it aside | The sites agreed. But it drops the last copy of a committed write with nobody's word, which the simulator's rule `custody` forbids. |
| List the put as `maybe_lost` if the standby is silent | The test passed. But every crash of the writer's database while the standby is away, or a second late, would then list its unanswered puts as `damage`. That is far more common, and by the judge's code it is a false finding. No drill was run with it. |

A fix should go by evidence: a standby that finds the row of a refused write should record it as a loss. That costs a query for each batch of refusals, and was not built.

**Test.** `test_the_standby_does_not_keep_an_unanswered_write_that_the_writer_has_refused` in tests/simulation/test_replaced_databases.py is expected to fail.
