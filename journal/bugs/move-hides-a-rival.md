# After a switch, a stranded write was dropped for the other site's

**Found by** an independent check of the fixes for lost writes, on a lab, with a failover in the middle of an upgrade from 0.4.0.

**How it showed.** One report held a lost write of each site for the same key. After a planned switch, the repair closed the older one as replaced, and deleted its only copy. Without the switch it became a conflict.

**Cause.** The [rule for rivals](rival-write-taken-for-a-replacement.md) looked for a move between the two writes. The state keeps only each site's last move, so a later one erased the evidence.

**Fix.** Across epochs, a write replaces another only while one site's last move is older than both.

**Cost.** If a site changed its scribe between two lost writes of a key, and the writer moves again before the repair, the older write can become a needless conflict.

**Test.** tests/protocol/test_replacements.py, two of whose cases fail without the fix. It tests the rule alone. The sequence was not run again on a lab.
