# Resends and replays crossed the writes of a voided history

**Found by** two independent checks of the [basis](../basis.md). All three faults are in `35bcc30` too.

**How it showed.** One site and the witness acknowledged writes and stopped, and the other site went on alone.

1. A delete that was resent after the rejoin took effect again, and removed a later edit.
2. A put that the first site had deleted was resent before the rejoin. The page stayed, and no line named it.
3. A plain `reconcile` replayed an older lost edit over that site's delete and edit.

**Cause.** A database can refuse only for the writes that it knows. The rejoin carried over the requests of losses alone, and neither a delete nor a collected put is a loss.

**Fix.** recovery/rejoin/standing.py has both sites remember those requests. It lists a delete as a conflict if its key serves a resend or a replay of an earlier write.
And a replay waits for the other site, or for `--give-up-on`, while a void range above its basis is unheard.

The first fix missed the second case on a real lab, as a third check found. It looked only among the puts that had been collected, and the script had always left time for that.

**Cost.** Such a lost write stays open until the rejoin.

**What stays.** In the second case, and in the third after `--give-up-on`, the deleted page is served until an operator settles the conflict.
A delete that names a version, and is resent before the rejoin, still commits on a key that is unchanged there, and an unseen re-creation then becomes a conflict beneath it. One that names none gets 504.

**Test.** Seven cases of tests/simulation/test_voided_deletes.py fail without the fix. Its last two are expected to fail.
