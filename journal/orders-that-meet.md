# Orders that meet, repeat or are taken over

Checks on real labs showed six bugs (K87 to K89, K91 to K93) in which an operation acted as if it were the only one, or
as if its controller and its clock could be relied on. Nothing here was chosen for speed, so nothing was timed.

## What ends a switch

A scribe that is told to end a switch remembers it only while it runs. That is enough for a switch that it is draining,
which is never begun again. It is not enough for one that is still in its `before` hooks.

| Option | Verdict |
| --- | --- |
| Tell the target's scribes once, for each switch | It mends the reported case. A restart of the scribes during a hook undoes it, which a test now shows. |
| Have `abort` take the switch's record over | It races with the switch's own save, and its hooks would need a second owner. |
| A record of the abort, which the switch reads after its check | An ended abort has no index by switch, and a switch of 0.4.0 would not read it. |
| **Repeat until there is evidence** | Chosen. It needs no new message or record. |

The evidence is one of: the switch's record has ended; a scribe that drains it has been told; or it has been checked, and
the old site has since written in a later epoch, or in the same one under a scribe that had been told.

## What orders operations

| Option | Verdict |
| --- | --- |
| Never start before the newest known operation | The failover's site may not have heard of the audit, and `started` would show a false time. |
| Sort by the journal in Python only | The query keeps the newest 200 by the clock, so a slow clock would still hide an operation. |
| **A column for the journal's position** | Chosen. |

The journal stands still while no site writes, so a position is also above the newest in the casebook. A failover moves
up to the entry that it opened, since its site may have been cut off from the old one's last entries.

## When an order lapses

A failover that starts days late, because a controller was started again, would lose data that nobody meant to risk. So
each save notes the journal's clock, which is its elapsed time plus the keepers' count of silence. A move is started by
another controller only within five minutes of that, and in the order's epoch. The epoch covers keepers that have
restarted, and so lost their count.

The first version forgot that a record can be older than an answer. Seed 49 of the simulator refused a switch, failed to
save that, took the record over, and moved the writes. So a refusal now first takes the note of the clock out of the
record, and the answer is `unknown` if it cannot. A record that was only claimed has no such note, and starts nothing.
