# A bucket that was restored to before a repair passed for whole

**Found by** an independent check of the operator's tools.

**How it showed.** West's bucket was backed up between a failover and its rejoin, and restored later. `status` had no key at risk and `check` passed. East was then lost, and with it the five files that the rejoin had put back.

**Cause.** A watermark passes a body that has only a finding, and the repair puts that body back beneath it. After a restore only the writes above the restored watermark were checked.

**Fix.** A repair beneath the store's own copy of its watermark notes that copy in the cell's database. Noting the database's watermark was tried first, and gave a full check whenever a read mended a body just before the restore was noticed. A store that goes back to that watermark, or below, is checked in full. Checking in full after every restore would need no note, but would keep a large site unready for many minutes each time.

**Cost.** Up to three calls for each batch of bodies that is put back. A restore to before the last repair takes a full check.

**Test.** `test_a_store_that_goes_back_to_before_a_repair_gets_that_body_again` in `tests/simulation/test_fallbacks.py`.
