# The resend of a put beneath a replayed one got 412

**Found by** an independent check of clients' requests under faults.

**How it showed.** Two puts of a key were lost, and the rejoin replayed the second. The first one's resend was refused, though the second had built on it.

**Cause.** The fix for K131 knew a try as replaced only if the later write had arrived, and only once the loss was released.

**Fix.** A try that a later lost write replaced gets its version too, from the moment that its finding ends. One that a lost rollback gave up does not.

**Cost.** None.

**Test.** `test_the_resend_of_a_lost_put_that_another_replaced_gets_its_version`, in tests/simulation/test_withheld_keys.py.
