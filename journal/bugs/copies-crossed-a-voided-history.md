# Resends and replays crossed the writes of a voided history

**Found by** two independent checks of the [basis](../basis.md). All three faults are in `35bcc30` too.

**How it showed.** One site and the witness acknowledged writes and stopped, and the other site went on alone.

1. A delete that was resent after the rejoin took effect again, and removed a later edit.
2. A put that the first site had deleted was resent before the rejoin. The page stayed, and no line named it.
3. A plain `reconcile` replayed an older lost edit over that site's delete and edit.

**Cause.** A database can refuse only for the writes that it knows. The rejoin carried over the requests of losses alone, and neither a delete nor a collected put is a loss.

**Fix.** recovery/rejoin/standing.py has both sites remember those requests. And a replay waits for the other site, or for `--give-up-on`, while a void range above its basis is unheard.

For the time before the rejoin we first fixed one case after another, and three wrong answers were left. A resent put stayed served over an unseen delete, with a conflict to say so.
A resent conditional delete covered an unseen re-creation. And a resent delete got 404 from a site that had never seen its key. One rule now replaces those cases:
**a site does nothing with a possible resend that the rejoin could not take back.**

| What the site would do | Can the rejoin take it back? | So |
| --- | --- | --- |
| Commit a put on an unchanged key | Yes | It commits. The rejoin sets it aside if a delete followed its first try, and the replay of a later put waives it. |
| Commit a delete | No, since the bodies beneath it are removed | 504, unless it names a version of this history, which no unseen try can have known |
| Refuse with 404, 409 or 412 | No, since the client has acted on that | 504, unless the version that it names was replaced before the fork, or within this history |

A replay that `--give-up-on` allowed is set aside in the same way, and is kept as a conflict, since the delete's author may never have seen it.

| Option | Why not |
| --- | --- |
| Answer 504 to every keyed write that names no new version | It needs no work at the rejoin. But without a witness every failover is incomplete, and no keyed creation would succeed until the old site was back. |
| Have the rejoin write a new delete over the resend | After put, delete and put, the new tombstone covers the second put, which can then never be kept. |
| Set the resend aside beneath a later put too | The key would read as its version from before the fork until the replay. |

A fourth hole showed in the reading. A client's conditional delete gets a basis before its intent, and the check took any write with a basis for a repair's. So such a delete was checked only in its preview, by a state that a failover could outdate.

**Cost.** A lost write stays open until the rejoin. A keyed delete of an older key gets 504 until then, and so does a keyed edit that loses a race for an older version, where it got 412.

**What stays.** Between the resend and the rejoin the deleted page is served, which is the risk that `--accept-missed-deletes` names.
If either site had given the other up, a later put can still become a conflict beneath a resend, since the first try may have been collected.

**Test.** tests/simulation/test_voided_deletes.py resends the first of five histories at four moments, under all the simulator's rules. Those rules now count a resend at its voided first try, as they count a replay at its source.
