# A switch holds back the largest writes

## The problem

A switch [predicted its pause](when-to-fence.md), but could not shorten it. If the writers asked for more than the link could carry, it never fenced. A large upload
could also commit between the last round and the fence, and every writer then waited for it to cross.

## The two ways

`bench crowded-link` uploads 1.2 times what a link of 16 Mbit/s carries, beside 40 pages a second, and switches after 10 s with a drain timeout of 40 s.
Both ways start at the same moment and pick the same writes. These two runs were side by side, at a high priority on a busy machine.

| | The command | Gap in pages | Gap in uploads | Failed writes |
| --- | --- | --- | --- | --- |
| [Each waits until its body is at both sites](holding-writes/both-sites.patch) | 59.8 s | 21.4 s | 21.4 s | 459 |
| **Each waits in its guard, before its intent** | 14.9 s | 0.29 s | 7.9 s | 0 |

Waiting for both sites slows a client that waits for its answer, but sends the same bytes. Many independent clients do not slow down, so the link stays full and the old backlog never
crosses. That run ended only because the timeout came near, and the switch accepted a pause of 21 s. A held write sends nothing, and is then written once, at the new site.

An earlier run of the chosen way took 17.7 s, with no failure. On a machine at load averages of 130 to 185, where auditors did not answer for seconds, both ways aborted, with 1,414 and 679 failed writes.
The chosen one had held uploads for 35 s to no purpose, so a hold now ends as soon as it cannot succeed.

The rival has one merit: under a lag with bandwidth to spare, its writes keep being answered, each late by the lag. A held write waits about as long, so we did not keep both.

## Which writes, and for how long

| When | What is held |
| --- | --- |
| In the last round | Bodies of over 1 MiB. Those under way are cut off, and their guards begin them again. |
| In the last rounds, if files have stalled for a second during this switch | Every file |
| A store's backlog has not shrunk in 5 s, at a rate that would end it within half of the time left | That store's bodies above nine tenths of the backlog's mean size. Every 1.5 s that this is not enough, the limit falls to a quarter. |

Pages of under 4 KiB are never held. They cost by the key, and holding them all would be a fence by another name. Nothing is held for a store that has stalled, or for a backlog that
would outlast the allowed pause. The wait comes out of that pause, and a hold that fails is followed by four times as long without one.

We first watched for 3 s. Under the rough load that once took a blob store that was catching up for one that was not, and uploads waited 0.56 s.

The hold is part of the journal's state, so guards learn of it with their leases. The scribe could not hold a write itself, since intents reach it in batches, and one large body would hold its
whole batch. It lapses 1.5 s after the new site stops asking. A write that has waited 10 s is refused, because by 15 s clients give up and cannot know what became of it.

For large uploads we also weighed letting the old scribe decline to fence if one had just committed. Nobody would wait. But a switch could then go back from `fence` to `drain`, and
`abort` and every takeover rely on its never doing so.

## A lag that comes and goes

The lab holds a lagging store back, lets it through, and holds it again. Three of [six switches](holding-writes/lagged.py) under `lag blobs 3` fenced just before that, and paused every write for 3 to 4 s.
Hence the second row above. With it, none of six had a file left at its fence. Five took 7 to 19 s, and held uploads for up to 5.8 s. In the sixth
the machine was starved, at a load average of 150: it took over 50 s, and held uploads for 19 s though the files had caught up. A hold now ends 5 s after its store has.

## What is left

Holding does nothing for a lasting lag of rows or of small pages. A switch then still accepts a pause of 3 s after about 50 s. If their stream stalls just after the fence, the pause lasts as long as the stall.
