# A deposed guard acknowledged puts that an armed failover had not counted

**Found by** seed 7401433 of the simulator, with `--armed`. It replays at `1faec0b0`: "lost 3 acknowledged writes, with consent to 0".

**How it showed.** Nothing was carried, and no store or disk lost data.

| Seconds | Event |
| --- | --- |
| 50.42 | East can send, and hears nothing. Five puts of three files wait, with their intents at the other two places. |
| 53.79 | West begins to seal the journal. The cut heals at 53.83. |
| 53.87 | East hears that the intents are safe. It stores the bodies and commits the rows, but can record no outcome. |
| 53.88 | West counts no loss. That is true so far: a bare put with no outcome has been acknowledged to nobody. |
| 53.98 | The rows have reached west by the database's own replication. The bodies have not. |
| 54.07 | The promotion finds the rows, and records the puts as committed. |
| 54.12 | East's guard reads those outcomes in west's epoch, and acknowledges all five. |
| 54.48 | The report lists the three files as dangling. |

**Cause.** The fault is the product's. The count leaves out bare puts with no outcome, as if the seal kept them from ever being acknowledged. But `Admission._confirm` accepts an outcome whoever recorded it, and a promotion records one on the strength of the row alone.

**Harm.** The report is complete, and the files are unavailable until they are repaired or written again. If the old site never returns, acknowledged puts are lost beyond the consent.

**Fix.** A guard of the deposed site confirms no commit whose outcome was recorded after a failover. Its client is told that the outcome is unknown, and a resend at the new site brings the body. The seed is the same up to 54.12 s, where the five puts now end as unknown. Counting the open puts instead would make a consent of 0 decline under any load.

**Cost.** This holds after any failover, and also for a delete or a put that did arrive whole.

**Left.** Such a put still makes its key unavailable until it is repaired or sent again, even at a consent of 0. model/armed.pml has not been changed to show this path.

**Test.** `test_the_old_site_acknowledges_no_put_that_the_count_left_out`, in tests/simulation/test_armed.py, fails without the fix. It also fails at `e0c9c319`.

**An independent reading** found no loss in the fix, and three paths that may still bypass it. None was reproduced: a resend at the deposed site that `_repeat_answer` answers without `confirm`, a fail-back within the wait, and a transaction's `_committed_in`, which is probably harmless since transactions arrive whole.
