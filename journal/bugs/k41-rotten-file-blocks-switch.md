# K41: one rotten only copy stopped every switch, while `audit` said that the stores agreed

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** A byte flipped on the writer's disk before the file had been copied. Switches aborted, and the audit
exited 0.

**Cause.** A finding stood for such a body only after a minute of failures, and each switch began that count again. The
audit judged only what lay below the watermark, however long that had stood still.

**Fix.** A switch goes on as soon as the writer has read its own copy in vain and listed it. An audit is incomplete if a
watermark stands still below its start for 10 s.

**Cost.** A switch can end `done` with such a file listed and unavailable, as it was before it.

**Test.** tests/simulation/test_unreadable_bodies.py, `let_the_only_copy_rot`.
