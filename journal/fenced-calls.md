# Calls that arrive late

A commit has always named its epoch. The writer's changes to the *other* site's database did not: a rejoin rewinds its watermarks, sets its writes aside, copies rows in and releases losses. The link can hold such a call for any time, and [one stopped a new writer](bugs/late-call-rewinds-the-writer.md).

## By epoch

| Option | Why not, or why |
| --- | --- |
| An `epoch` argument on `rewind`, refused by a database that writes in a later one | It mends the seed in 17 lines. But it passes while that database is being promoted, with its fence still closed. Its check holds no lock, and each of a dozen callers would have to remember it. |
| Take the commits' gate, then check | `strand` closes that gate itself, so two of them would deadlock. A failover's fence would also wait for the other site's whole statement. |
| **The connection to the other site names the epoch** | `Site.assemble` tells the other site's shards how to learn it, so no caller can forget. A site that does not write names 0, so a retry that has since heard of the move is refused too. |

The check is the statement's last step: it locks the fence's row for sharing and fails the transaction if the epoch is later. So the fence can move while a change waits for its keys, and cannot move between the check and the commit. There is no further round trip.

It covers `copy_in`, `apply`, `strand`, `release`, `lift_undone` and `rewind`. It leaves out bookmarks, sealing keys, the queue of garbage, findings and an audit's `mend`. Each of those only adds what holds in any epoch, and an audit may go on across a switch.

One cost is reasoned and was not seen. When a spare scribe opens an epoch, the standby's fence may move a moment before a controller hears of that. A rejoin's call is then refused, and the command must be given again.

## By life

Adopted rows whose values have left the journal are copied one by one, into a database that has been made to owe their transactions. We had [suspected](bugs/restored-standby-serves-a-gap.md) that a second restore would let them through. A script showed that they do reach the new life, from the follower and from a full copy. Both now name the life that they began in, as does a switch's drain.

We thought of dropping refused rows in silence, since the watermark cannot rise in another life anyway. But the caller would then have found them absent and recorded them as lost. A plain error would not do either, because a backlog retries for ever. So `OneLife` ends the work, which begins again from its stored mark.
