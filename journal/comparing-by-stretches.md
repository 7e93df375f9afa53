# A cursor for a cell's comparison

Stretches have since given way to [a walk that runs by itself](comparing-in-five-minutes.md). The cursor is still the one described here.

## The problem

[At the full size](full-size/third-climb.md#the-full-size) one cell's auditor lost power 745 s into its listing, and the next began again from nothing. The comparison took 22 minutes against a target of 5.
No cell's content was compared before 535 s either, since each waited for the slowest of forty listers. One cell alone had taken 52 to 124 s.

A listing comes in the store's order and the rows in their own, so [the comparison](scrubber.md) held the whole listing in memory before it could judge one row. It had no place to store.

## The files

| Option | Verdict |
| --- | --- |
| Store the listing's tokens as they come, in the database or at a neighbour | That is 180 MB for each cell, on disks that are nearly full or in a process that may die too. Not built. |
| List one range of names at a time | Escapes and long names sort elsewhere than their rows, so each range would need a walk through all the rows. Not built. |
| **Follow the rows, and list only where their bodies should be** | Chosen. The cursor is a row's key. |

We had ruled out a merge because the two orders differ. But they differ only among the characters that follow a common prefix, so a page of neighbouring rows lies in a few runs of names.
The auditor sorts a page's names, lists from the first, and jumps to the next that it has not passed. The order affects only speed: a body that the listing does not show is read, as before.

A *stretch* is 15 s of such pages. Its cursor also carries the sample's counts and the allowance for files with no stamp. Without those, each stretch would read another 128 small files and one of every large size.
If the store has gone backwards since the cursor was made, the comparison begins again.

[stretches.py](quick-comparison/stretches.py) took both ways in turn, twice, over 600,000 files on one Garage node, with 0.1 s added to each request. The load average was 49 to 71, so compare the processor times and the counts.

| | The whole listing | Stretches |
| --- | --- | --- |
| Processor time for a file, with the child processes, us | 17.8, 19.7 | 15.3, 16.2 |
| Of that, on the auditor's event loop | 10.3, 11.8 | **13.2, 14.2** |
| Names listed; requests | 650,111; 656 | 607,887; 720 |
| Seconds | 17.1, 24.1 | 13.7, 16.5 |

The loop does more, since no child process helps it. A name is now looked up and not decoded, which was the children's work. It holds twenty pages of rows, where ten million tokens had peaked at 434 MiB.
Names full of escapes waste more: a test with 40,000 such titles, of which one in a hundred is long, listed 1.75 times as many names as the store held.

Only a hurried comparison of a cell's own bucket goes this way. In a shared bucket each cell would list all the others' names too. A gentle comparison, for which nobody waits, still begins again.

## The content

Cassandra lists by token, so its listing cannot follow the rows. Once three quarters of the listers have answered, and a quarter as long again has passed, each cell asks four other auditors for a piece of each late part, and takes whichever ends first.

| Option | Verdict |
| --- | --- |
| Many small parts, which idle auditors take | The cells would have to agree on who has which, and each would make several times the calls. Not built. |
| Give the pieces to the listers that were quickest | Each cell sees another order of answers, so they would not share the pieces. Not built. |
| **The next four auditors** | Chosen. Every cell asks the same four, and no more requests are under way than at the start. |

In the simulator, with eight cells and one auditor whose calls take 25 times as long, the comparison ends within 20 s, where that auditor's part takes over 200 (computed).
A piece can fall to another slow auditor, and then takes a quarter of that time: with two such auditors it took between 60 and 90 s. If the slow one is the Cassandra node, the pieces gain only by going side by side.

## At the full size

**It has shown no gain there, and one loss.** In [the next run](full-size/fourth-climb.md#why-cells-stood-still), on an overloaded site, sixteen cells compared their files in 542 to 922 s and the rest had not after 1,143.
A stretch gives up on a failing store far sooner than a long listing did, and its cell then waited for all the others. That page has the patch.
Three cells also had a store that was wrongly taken to have gone backwards, which discards the cursor.
