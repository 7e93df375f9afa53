# A replay that never committed was taken for done

## How it showed

Seed 1244, with `--carry some --lose-data`, broke the rule of custody: the old site dropped four acknowledged writes, whose lines said "was replayed". No replay of them had committed.
We suspected early puts, since the seed passed with none. They only changed its timing.

## Cause

The writer's database was restored while the replays were in flight, so the journal recorded them as presumed, and the auditors noted their requests. A presumed write with no row becomes a loss, which frees its request.
But clients had written those keys again by then, so the missing rows passed for superseded ones. The next repair found each request remembered, and the key's head above it, and believed that its replay had committed.

## Fix

Only its row shows that a presumed replay committed. Without the row, the replay fails as any does whose key has been written since, and the lost write becomes a conflict.

## Cost

A presumed replay that did commit, was overwritten and was collected before its line ended makes a needless conflict.

## Test

`test_a_presumed_replay_that_left_no_row_is_not_taken_for_done`, in tests/simulation/test_presumed_replays.py.
