# A failover was dropped if its scribe and controller both restarted

**Found by** an independent check of the known limits (K210).

**How it showed.** Writes were still down after 45 s.

**Cause.** Only the first controller handed it to a scribe again.

**Fix.** A successor does too, within its five minutes, if nothing has moved the writer. One with `--accept-backup` must still be ordered again.

**Cost.** None.

**Test.** `restart_the_scribe_and_the_controller`.
