# A new primary on a starved machine drowned in logins

**Found by** a check of [the fix for slow replicas](slow-replica-could-not-take-over.md).

**How it showed.** A slow replica was promoted within a second, and its cell took no write for another 9 to 23 s. With 200 clients, most were not served in two minutes.

**Cause.** A call that ran out of time threw its login away, and the next began another. Once logins queued for 5 s, the server did only work that nobody waited for.

**Fix.** A login goes on for 15 s after its caller has left, and the next call waits for it. [The measurements](../starved-machines.md#the-new-primary-drowned-in-logins) are recorded.

**Cost.** If an address stops answering and later leads to a live server, a call may wait up to 15 s longer.

**Test.** `test_a_login_that_is_too_late_for_its_call_serves_the_next`, in tests/stores/test_logins.py.
