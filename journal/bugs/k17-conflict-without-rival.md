# A stranded write became a conflict with no rival

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** A page's only write was a conflict, and it read 404. Seed 505491782 of 0.4.0 was the same bug: a file's write became a conflict beneath a put that never committed, so the page that listed it stayed open for good.

**Cause.** Any later line of the key counted as a rival, even one that never committed.

**Fix.** A key's lost writes are settled from the newest down, and only the row transaction decides whether the key has changed.

**Cost.** An older write waits while a newer one of its key is open.

**Test.** `test_a_put_that_never_committed_is_no_rival` in tests/simulation/test_custody.py.
