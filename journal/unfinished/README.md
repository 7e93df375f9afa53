# What the fixes since 0.6.0 leave of their kinds

- An application's own pool may read from a deposed primary, unless it passes its connection to `expect_read`.
- A successor does not go on with `--accept-backup`. A restore of a dump without the harness's schema passes for a migration if it breaks off before it drops a table.
