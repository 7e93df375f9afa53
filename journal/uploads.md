# Large puts that outlast a power cut

## The problem

[Parcels](carried-puts.md) made small puts safe. A put of over 256 KiB was still acknowledged with its data at one site, and the standby fetched it only after its outcome was safe.
So a power cut lost the uploads of the last half second or so, though the standby kept up. Those are the writes that a user can least easily make again.

## The design

A large put is *forwarded*. [guard/write/uploads.py](../src/siteswitch/guard/write/uploads.py) is the writer's end, and [auditor/deposits.py](../src/siteswitch/auditor/deposits.py) the standby's.

1. Its pieces go to one of the standby's auditors while the client still sends. The auditor keeps them in a temporary file. No store sees them, so they need no intent.
2. Once the last piece has *left*, the put takes its version, and its row goes into a parcel. The last pieces cross during that round trip.
3. Both sites store the body, side by side. The auditor first checks it against the intent's digest.
4. The row commits, and the outcome is made safe.

No recovery has a new rule. To the journal the put is carried, and a parcel with no body gives a row and nothing else. The lane for its store finds the body there, and copies nothing.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who writes to the standby's store? | Its auditor | The guard itself needs no new call. But a body's name has its version, which follows its digest, so nothing could leave before the last byte had come. |
| Push, or let the standby fetch? | Push | A fetch begins once the writer's store has the body, and someone must then say that it has ended. That is the two stores' times in a row, and half a round trip more. |
| What becomes of a put whose body is late? | That try is refused, and the next is bare | Going on under the same version saves storing the body twice. But its row would then be in a parcel without its body, `status` would need one more record to count it, and a body that landed late could meet the auditor's own copy. A refused version's body is swept for a day. |
| When does it take its version? | After its last piece has left | At once was the first plan. An open intent holds every watermark, and the scribe gives it up after 3 s and its time at 2 MB/s. Thirty clients on one link would have been called late while the link was busy with nothing else. |
| What is "trails"? | A piece has had no answer for 1.5 s, or the standby's store takes that much more than twice as long as ours | The journal's watermarks are each site's lowest, so one starved cell would have made every cell's uploads bare. A floor on each upload's rate fails when uploads share a link. |
| How does a lane come back? | A trial call that is answered within 1 s | Trying the next real put would delay one put in every few. Sending it without waiting would leave the first upload after each stall bare. |
| Content in a Cassandra that spans both sites | Pushed as well, so it crosses twice, compressed | Waiting for Cassandra's own copy would save those bytes. It is a second way to the same end, and fails whenever Cassandra falls back on hints. Not built. |
| Can it be early, and so take two round trips? | No | Its parcel would have to follow its body, which takes the round trip back. With both at once, a failover applies a row that has no body: `LARGE_PUT_EARLY` in the model. |

The window of a lane is 1 MiB and what it carried in the last 0.4 s. So a full link slows its clients down and makes no piece late. The copying's own window keeps a second's work queued, which would have come too near the limit.

With `carry_bytes = 0` nothing rides in the journal, so no row could, and every put is bare as before.

## `at_risk_seconds`

It needs a lag that a process which has just started can know, so a timer in the guard would not do. The guard reads the first entry above the standby's watermark, and compares its time with the newest entry's.
It does so only when a put is about to go bare, and then not again for as long as that answer can hold. The watermark is that of the slowest cell. That errs toward refusing, and only for a put whose own lane has failed too.

A small put is held to the limit as well. If its parcel is not safe, that try is refused, and the next finds out whether it may go bare.

## What an independent check found

- `status` took a forwarded put for a carried one, and said that nothing was at risk after the standby's store had been restored to before it. Its intent now says that it is forwarded, and its body counts until the watermark has passed it.
- With `at_risk_seconds`, the resend of a large put that had outlasted a failover got 503 until the rejoin. It now gets its first answer.

## Figures

[timings.py](uploads/timings.py), on a small lab at 80 ms and 1,000 Mbit/s. It is one run, at a load of about 60 on 32 cores. Each is the median of seven, in ms from the client's last byte. The bare ones ran in the same lab, during a stall.

| Upload | Bare | Forwarded | Worst forwarded |
| --- | --- | --- | --- |
| 400 KB | 203 | 286 | 368 |
| 3 MB | 233 | 377 | 524 |
| 30 MB, from loopback | 588 | 762 | 1,403 |
| 30 MB, from a client at 200 Mbit/s | 458 | 504 | 655 |

A client on loopback is timed from its first byte. The link carried 444.6 MB for those uploads' 443.8.

| For 8 s | Forwarded | Bare | Median, ms |
| --- | --- | --- | --- |
| 24 clients of 3 MB | 226 | 0 | 818 |
| 8 clients, just after the link had narrowed to 100 Mbit/s | 21 | 8 | 2,109 |
| A lag of 0.5 s; of 1 s | 30; 19 | 0 | 717; 1,251 |
| A lag of 2 s | 5 | 20 | 408 |

So a standby that lags by less than 1.5 s costs each upload that lag. We took that over a tighter limit, since one slow second on a busy machine would otherwise make uploads bare.

In the same run a conditional put with an idempotency key took 96 ms, and an unconditional one 99.

`drill uploads-in-a-power-cut` lost none of its acknowledged uploads, in one run. Ninety fresh seeds in which a third of the puts are large, forty of them with `--bursts`, broke no promise. `carried.pml` holds with `UPLOADS`, and fails without the wait for the body, without the wait for the row, and if such a put is early.
[test_uploads.py](../tests/simulation/test_uploads.py) takes the two waits out of the product, and the auditor's check that a put is not over.

## What it does not do

- Django has the whole file before its storage sees it, and the S3 gateway joins parts at their completion. Those bodies, and a page's HTML, begin to cross only with the put.
- Each process finds a stall for itself, so with many processes many puts are first.
- A repair's replays are not forwarded. Their data stays at the old site until both have verified them.

## The window's memory

A lane's window first had the copier's ceiling of 64 MiB. The test of a 1 GiB upload in 256 MiB of memory passed with that once, and then failed at 293 MiB. The uploads before it in the same process leave a heap that hides some of the growth.
In a fresh web process, one upload of 600 MiB raised the peak by 316 MiB. With a ceiling of 16 MiB it raised it by 106, and took as long: 12.4 s against 12.7. Each figure is one run on a busy machine.
