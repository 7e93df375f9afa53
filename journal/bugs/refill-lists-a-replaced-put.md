# A refill listed a put as lost, though a carried one had replaced it

**Found by** seed 7029 of the simulator, with `--carry some --lose-data`. It replays at `a13935e` if `acknowledge_early` is off. We first took it for [the needless conflict](refill-leaves-a-needless-conflict.md), which has another cause.

**How it showed.** The writer's database was restored while the other site was fenced. A page had two later edits, of which only the second was carried. The page came back at the second, and `damage` still listed the first as lost.

**Cause.** The rows' follower calls a bare put lost at once, and fetches a carried one from the keepers meanwhile. It passes over a put that lies beneath its key's head, but the head came a moment later.

**Fix.** Such a writer already calls nothing lost until the tombstones' follower has caught up. That follower now also puts back the rows of carried puts, while the database is being refilled with no other site to ask.

| Other way | Why not |
| --- | --- |
| Wait for the carried puts in the backlog | The backlog is bounded, and the replacing put may lie beyond it. |
| Search the journal for each group of absent rows | A long refill would read the journal once for each group. |

**Cost.** Such a refill fetches its carried rows one batch at a time, where the backlog has two under way. That has not been timed.

**Left.** If the other site may be asked, and has neither put because its auditors are down, the first can still be listed. Its line then ends as `removed` by itself. That is reasoned.

**Test.** `test_a_refill_lists_no_put_that_a_carried_one_has_replaced`, in tests/simulation/test_refills.py, fails without the fix.
