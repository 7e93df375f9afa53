# A line said `restored` for bytes that were gone for good

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** A stopgap was uploaded over a dangling file, and the line ended as `restored`.

**Cause.** That was the default for a key that the repair had skipped as rewritten.

**Fix.** It ends as `restored` only if that version's body is here, or the key has the same body or the same row rendered again. Otherwise it is `removed`, and says that a later write replaced it.

**Cost.** Two rows and a body are read for each dangling key that was written again.

**Test.** `test_bytes_that_a_later_write_made_needless_are_not_called_restored` in tests/simulation/test_custody.py.
