# The long checks of 0.6.0

None of them ran to its end. They shared one machine with other work, often at a load over 60, and moved from `9e704783` to `45456012` as fixes came. [The seeds](../simulator.md#the-sixth-run) have their own page.

## Drills

Of `make drills`, we ran only `test_the_drill_passes_with_its_pages_carried`, which is nearest to the defaults, and only 32 of its 56 drills.
They were the first 26 of the catalog, then `racing-operators`, `second-failover`, `cuts-during-switches`, `burnt-site`, `thin-link` and `overload`.
All passed but `aborted-switches`, which found [a wrong answer from `abort`](../bugs/abort-outrun-by-its-switch.md), and passed after its fix.

## The scripts of earlier bugs

We ran those of K1 to K40 and K101 to K117, with nothing carried, and those of K101 to K103 three times. None showed its bug. These could not tell:

| Script | Why |
| --- | --- |
| K3 | It waits for each of 150 listed pages to stop answering 503, and ran out of time. A copy that waits only for unlisted pages holds. |
| K4, its second script | It needs mixed releases, which are withdrawn. |
| K11, K12 | They need a put to be acknowledged before its outcome is safe. |
| K27, K104 | They go on alone without `--accept-missed-deletes`. With that added, K104 stops at a write that now gets 504. |
| K28, K32 | They need writes to get 504, and those succeeded. We did not trace why. |
| K107 | It prints "holds", but starts a watcher that has been removed, so it shows nothing. |
