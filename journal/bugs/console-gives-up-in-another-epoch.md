# The console's confirmation to give up held in any epoch

**Found by** an independent check of the operator's tools.

**How it showed.** The dialog was opened after one failover, and confirmed after a later one. It gave up eight stranded pages that it had never shown.

**Cause.** The console sent the epoch only with an order that names a site to move to.

**Fix.** It sends it with every order that it has rehearsed.

**Cost.** None.

**Test.** `test_giving_up_holds_to_the_epoch_shown` in tests/api/test_console.py.
