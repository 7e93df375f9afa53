# Shards were counted from 1 in some messages and from 0 in others

**How it showed.** One screen said `rows 0` and `shard 1` of the same database, so an operator could restart the healthy one.

**Cause.** Each message made its own name.

**Fix.** protocol/naming.py names shards and cache nodes, from 0. Counting from 1 would have changed `--cell`, `?cell=` and `rows[0]`, which programs use.

**Cost.** Log lines of earlier releases are one higher. Stored records keep their numbers.

**Test.** tests/protocol/test_naming.py.
