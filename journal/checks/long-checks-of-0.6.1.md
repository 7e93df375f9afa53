# The long checks of 0.6.1

They have not been run whole. These ran on 3391a074, beside eight other labs, and each began only while the machine's load allowed. It seldom did: the host took up to half of the processor.

| Check | Ran | Result |
| --- | --- | --- |
| The bugs' scripts | 20 of 257 | 19 hold. K128's showed its bug, which was fixed later. |
| Drills with carried pages | 7 of 57 | Six pass. `expired-tombstones` failed at a load of 156: deleted content had not left the writer in time. It is untraced. |
| Seeds from 710000, with `--carry all --repair` | At least 561 | Four fail, as below. |

| Seed | Offence | Trace |
| --- | --- | --- |
| 710242 | `custody` | A put got no answer, and its database was then restored to before it. No site has its row, and its finding ends as never acknowledged. The checker counted letting go of its parcel as dropping a stranded write. It now excuses only a parcel whose row a restore took, whose put was not early, and of which no try was acknowledged. |
| 710288 | `progress` | Early puts that never committed stay `maybe_lost` until a give-up, after keepers at two places were emptied. |
| 710364 | `progress` | The same, for two that were in flight when a database restarted, with power cuts at all three places. |
| 710560 | `progress` | An emptied keeper's answer [was taken for silence](../bugs/emptied-keeper-not-heard.md). That is fixed. |

## The new drills

`power-cuts` passed its one run, at the defaults. `restarted-replica` failed twice while it was being written:

- Its first form expected a write with no answer, but a frozen replica is dropped within a second. Its switch was also refused, at a load of 160, because Garage did not answer.
- Its second form wiped the primary, and 66 lost writes were listed and stayed unavailable. It lacked the operator's give-up. With that, it passed its one run.

## Django's planned drill on a starved machine

`test_planned` failed once on 3c55b224: two pages answered 404 after an acknowledged put, one of them for good. Seven requests in ten had timed out, and east's gunicorn answered none from 140 s until after it was the writer again.
Each page had a delete that was sent to east during the first switch and never answered. We think that those waited in its queue for a minute and then took effect, where the judge allows 10 s. No access log proves it, and the judge is unchanged.

We suspected that the new wait of reads had cut Django's capacity. Side by side, 3c55b224 and 3391a074 both passed with no timeout, at medians of 1.6 to 5.0 s and 1.5 to 5.6 s. So the drill runs near its limit on either.
A later failure's database [proved the guess](../bugs/django-ran-abandoned-requests.md).

## After the last fixes

On 5afd86b1, 500 fresh seeds ran, and two failed. The long drills were not run again.

| Seeds | Options | Failed |
| --- | --- | --- |
| 830000 to 830099, 830200 to 830299, 830400 to 830499 | `--carry all --repair` | 830477: puts that were in flight as their database restarted stay `maybe_lost` after the rejoin. All three keepers had lost or old disks, in turn. |
| 830100 to 830199 | | None |
| 830300 to 830399 | `--lose-data` | 830355: [a restored standby serves a gap](../bugs/restored-standby-serves-a-gap.md). |

On 18272c12, 19 of the bugs' 257 scripts ran, and all held.

## A wider run

On 9211f104, seeds 940000 to 941399 ran in hundreds: every other hundred with `--carry all --repair`, and the rest in turn with no option and with `--lose-data`. Six failed, and none of those is fixed.

| Seeds | Options | Offence |
| --- | --- | --- |
| 941106 | `--lose-data` | A transaction is kept without a row that it built on, in epoch 1504. |
| 940625, 940674 | `--carry all --repair` | The rejoin does not end well, and the epoch has reached 1514 and 7530. |
| 940600, 940815, 941233 | `--carry all --repair` | The rejoin leaves one to five findings open. |

Of the first 151 of the bugs' 257 scripts, 140 held. K183's added key showed its bug, and its other script lacked golang-migrate. Seven of those that could not tell on 0.6.0 still cannot, and K1's did not set its case up. K8's [found a new bug](../bugs/cancelled-listing-poisons-the-client.md). The long drills did not run.
