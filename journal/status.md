# A zero that can be relied on

## The problem

`status` answered from memory: a controller follows the journal ten times a second, and counts the keys above each watermark.
It called itself current while it was within 10,000 records of its keepers.

CI failed in a test that thawed the standby, wrote a file, waited for `at_risk_keys` to be 0, and then stalled the blob link. The
list of lagging files was never the expected one. The log did not say what it was, so the cause is inferred: the 0 came before the file had been copied.

On a lab held to three cores, 25 rounds of those steps gave no false 0. But in 6 the command took the thawed site's answer, and 4 of those said 1 key, where every other first answer was 2.
The simulator gave the false 0 at once, at the writer's own controller, when asked straight after a write.

We had taken `status` for a gauge, where a tenth of a second does not matter. But an operator who stops the writers, sees "a failover would lose nothing" and pulls the plug is using it as a proof.
So were several tests and the drills' own wait for a drained site. `failover --dry-run` had a lasting form of the fault: a dead writer never tells the keepers that its last entries were safe,
so they were never read.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Make the tests wait longer, and say "about" in the manual | None | The answer stays wrong. |
| Add the difference in the journal's count of intents, between the newest tip and what has been read | None, if the tips are the remembered ones | They are up to 1.5 s old, and a count names no store. |
| Ask a quorum only when the answer would be 0 | A round trip, when idle | "Up to 7 keys" could still be 9. |
| Ask a quorum for its tips, and read the journal to the newest, safe or not | A round trip | Chosen. |

An acknowledged write is held by two places, so any two know of it. `lagging` already worked so, and the two now share the reading.
The tail is read into a copy of the ledger, since a later epoch may void it. A write with no fate yet counts as behind, because its answer goes to the client before its fate goes to the journal.
If two places do not answer within 2 s, the figures are unknown. We first forgot that a site can be told to go on alone while the other two are stopped, and the independent
check caught those two vouching for it. `status` and `lagging` now ask what an election asks: whether these keepers can show that nothing was written without them.

Looking for more of the kind, we found that `switch --dry-run` took an unknown lag for none, and that an `abort` which no scribe heard said that no switch was draining.

`switch` and `failover` do not ask for the status, so neither is slower. `report`, `rejoin` and the other commands that look for the writer pay the round trip.
