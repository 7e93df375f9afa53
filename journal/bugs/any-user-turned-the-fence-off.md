# K154: any user turned the fence off with one SET

**Found by** an independent check of the SQL gateway.

**How it showed.** After `SET siteswitch.fitting = on`, the standby took a write, and a delete at the writer never reached it.

**Cause.** The triggers skipped their work on a setting, and anyone may set one. `siteswitch.watched` opened the fence too, and `siteswitch.deletes` let a delete be acknowledged as an edit.

**Fix.** The triggers look in `pending`, which only the harness can write. A DELETE takes a lock that the transaction cannot give back.

**Cost.** Two index lookups for each statement that writes.

**Test.** `test_no_setting_opens_the_fence` and `test_no_setting_hides_a_delete_from_the_guard` in tests/adoption/test_access.py.
