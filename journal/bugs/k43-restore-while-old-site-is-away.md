# Restoring the new writer's database before the rejoin stopped its shard

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** Every read and write of the shard got 503, and `damage` was empty, until the old site rejoined.

**Cause.** The backlog waited for a fenced site, even for writes that it could never have had.

**Fix.** The work that followed 0.4.0 had fixed it: a writer lists such rows as lost at once, and the rejoin replays those that the old site has. The check's script passed before any further change.

**Cost.** A write that the fenced site holds reads as its older version until the rejoin.

**Test.** The stage `new writer` in tests/cli/test_restoring.py.
