# No fix: without a second place, a report cannot be complete

**Found by** the design's own reasoning.

**How it shows.** With no witness, or with two places lost, a failover needs `--confirm-down` and its report is marked incomplete. If that word is false, both sites may write.

**Why it cannot be fixed.** To a site that hears nobody, a peer that has died and one that was told to go on behind a cut are the same. Either it never writes without the other, or it takes somebody's word. And it can list only what reached it.

**What is detected.** The report says what it cannot know, and the command exits 5. The two histories get different epochs, so when they meet, one is voided and `rejoin` lists and replays its writes. The mark stays after that, since the old site may itself have come back from a backup, and nothing could show what it had taken alone.

**Tests.** tests/simulation/test_going_alone.py.
