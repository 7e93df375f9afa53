# A switch fences only when the pause will be short

## The problem

The new site [times rounds](the-drain.md#when-to-fence), and fenced as soon as two were equally slow, however slow. Under large pages that gave
a pause of 9 s. A quick round could also hide a large file that had committed since the round began.

## The prediction

It is the largest of three times: the last round, the keys left over their rate, and the bytes left over theirs. Open intents count as left, since
they may commit just before the fence. A round shows only what was asked of the link, not what it can carry, so each rate is the best that was seen, and
at least 10,000 keys or 100 Mbit a second. We chose those floors, and did not measure them. A slower link shows in the rounds themselves.

## How long to wait for a short one

Under 0.3 s it fences at once, and under 1 s once the rounds stop shrinking. Above that, what it accepts must grow as the drain timeout nears, or a lag that
lasts would abort every switch. These times are computed, for the defaults of 300 s and 60 s:

| The accepted pause grows | 3 s is accepted after | 9 s after | Why not, or why |
| --- | --- | --- | --- |
| Only at the end | 270 s | 270 s | A lasting lag of 2 s would make every switch take four and a half minutes. |
| Evenly | 9 s | 38 s | It gives up before a backlog of half a minute has crossed. |
| **With the square of the time** | 51 s | 101 s | Chosen. |

In the simulator, with files 3 s late for 25 s, the switch now waits and pauses for under half a second. On a lab, `lag blobs 3` gave pauses of 0.07 s
after 3 s of draining, twice, so that run did not reach the longer wait.

## The whole pause counts

The last checks of the stores had a second of their own beyond the allowed pause, and one had no limit. They now share its deadline. The pause that a
switch reports runs until the new site's databases have opened their fences, not until its epoch has.

## A backlog that does not shrink

With files at 13.6 Mbit/s on a link of 16, after a stall of 5 s and at a load average of over 100, the backlog never shrank. Release 0.3.0 aborted after
300 s. Waiting could not end such a switch, so it now [holds back the largest writes](holding-writes.md).
A delay of a second in the scribe would not do: it shifts the writes of clients that do not wait for answers, and does not thin them.

## Waiting for a quicker round

Accepting 0.3 s at once allowed a gap of 0.45 s, when the next round was often half as long. A switch now accepts 0.08 s at once, and twice as much every 0.75 s, up to the second above.
In 14 switches under the standard and rough loads, the first round took 0.5 to 3.8 s, and the last 0.12 to 0.41 s, the round trip included.
Open intents no longer count as left, since the [fence sends them on](forty-shards.md#the-fence).

## When no short round comes

At the full size a switch drained for 42 s, and then accepted the 2.1 s that it could have had much sooner. The square law was made for a lag that passes. Among 250 machines some are always
starved, so the rounds are samples of one distribution, and waiting helps only until a good one has been seen.

After 6 s of rounds, a switch now accepts one that is among the best quarter so far, and after 12 s one of the better half, unless it has just beaten the best by a fifth.
We first asked for a round within 20% of the best, and 20% more every 6 s. A simulated switch of bare puts then drained for 35 s, and the rule computes as much after one lucky round.
A short round is followed by one more, with large writes held. Rounds of about a second seldom gave two short ones in a row, and drains took up to 21 s, so after 6 s that second round need not be short. Four such switches then drained for 7 to 11 s, against 7 to 21. All this holds up to 2.5 s. A longer round still waits as before, since a lag of 3 s that ends after 25 s is worth waiting out.

| Rounds, s | Accepted after, before | Now |
| --- | --- | --- |
| All 2.2 | 40 | 8.8 |
| 2.4, 2.2, 1.5, 2.4, 2.3, 1.6, and again | 42 | 12.4, at a round of 1.6 |
| All 3.1 | 53 | 53 |

These are computed by the rule itself. The cost is a pause of up to 2.5 s where a lag of that size would have passed within 40 s.
The wait for a *short* round, of under 3 s in all, is unchanged. Its expected failure in tests/protocol/test_moves.py asks for the opposite of the tests beside it, which keep the shorter pause.
