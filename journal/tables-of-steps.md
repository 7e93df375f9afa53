# Each move is a table of steps

## The problem

A switch spanned five files, and its order was the order of its `await`s. A failover handed its order to a scribe in three places, each behind its own mix of `resumed`, `has_rival` and `accept_backup`.
Nobody could list what follows a step, so two gaps in [the way back](the-way-back.md) had gone unseen.

## The design

[protocol/steps/](../src/siteswitch/protocol/steps/) has a table for the switch, the failover and the rejoin. A row names the step that has ended, a condition on the record and on what was seen, and the next step. The first row that fits decides.
The tables have no I/O, so a test walks them over everything that can be seen: each step has a successor, a dry run reaches no step that changes anything, and the only loop is a failover's hand-over to another scribe.

| Option | Why, or why not |
| --- | --- |
| A function of the stored record alone | A successor would resume exactly, but each step would need a write to the database, and a failover has five before it opens. A successor asks the scribe instead, which knows. |
| Make the public steps the table's | Three of them are a scribe's, and operators' scripts read their names. |
| **Rows of last step, condition and next step** | Chosen. |

It saves no lines, where the review expected some: the steps became methods, and the tables come on top. A failover now hands its order over in one place.

## Old beside new

Seeds 300 to 323 broke no promise in either, but 23 of the 24 fingerprints differed. We first suspected a changed decision. The traces agreed for tens of thousands of events, and then drifted by microseconds: the rejoin now collects its
background task at its end, and a turn of the event loop takes simulated time. With that one turn put back, 9 of 12 fingerprints were equal.
Two of the others have two cells, whose voided histories a rejoin now goes through side by side. In the third, the old site looked at a switch whose controller was silent, which is new.
