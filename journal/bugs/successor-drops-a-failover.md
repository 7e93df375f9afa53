# A failover was dropped if its scribe and controller both restarted

**Found by** an independent check of the known limits (K210).

**How it showed.** Writes were still down after 45 s.

**Cause.** Only the first controller handed it to a scribe again.

**Fix.** A successor does too, within its five minutes, if nothing has moved the writer. With `--accept-backup` there is no journal yet, so the five minutes are by the wall clock. Such a failover also said that nothing had changed when its scribe fell silent, which it could not know. It now waits, and then ends `unknown`.

**Cost.** None.

**Test.** `restart_the_scribe_and_the_controller` and `test_a_controller_s_successor_goes_on_from_the_backup`.
