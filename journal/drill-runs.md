# Every long drill, on the rewritten recovery

The recovery was largely rewritten after 0.3.0, and the judge was made stricter, but most long drills had never run on either. So we ran each of them,
and most again after the work on speed. We expected lost data in the restores, the wipes and the kills during moves. No run broke a promise. They found a read that
was never answered, and a transfer that crawled under lag.

## What did not pass

| Run | Seen | Cause | What we did |
| --- | --- | --- | --- |
| `lagging-rejoin` at `e7975dc` | `rejoin` needed attention after 232 s | The machine starved the lab: for its last 80 s every store timed out. But before that, the backlog of files grew at only 27 a second. See [the window](#the-window). | Fixed the window. On a machine of its own, the test took 184 s before and 63 s after, with other work on the repair between them. |
| `saturated-link` at `cc8250e` | The link was 60 to 72% full, and the p99 0.70 and 0.51 s | Not diagnosed here | It passed at `e059838`, after the work on the switch. |
| `overload`, three times on V | Refusals took 3 to 5 s | The cores are too slow for the clients too. 0.3.0 fails there in the same way. | Nothing. It passes on S, where 0.3.0 was not run. |
| `rolling-restart --size ha` at `cc8250e` | 2,865 writes were refused, all in the first 114 s | Out of processor, from before the first restart. 0.3.0 passed on another such machine. | Nothing. At 100 writes a second, an `ha` lab took 10.9 cores, and 9.3 at 0.3.0; a small one 5.5 and 5.8. Those are single runs on a busy machine, so a rise is possible and not shown. |
| `long-partition --load rough` at `e059838` | Inconclusive: no write was replayed | The drill. A lag lets rows through in bursts, and the cut came just after one. Seven writes were stranded, and each had a rival. | Rows are now also stalled for the last 2 s before the cut. |
| `dangling-rows --load rough` at `2f80a28` | Inconclusive: one read of the survey got no answer in 15 s | A call to the cache that came just as a round of checks began waited for the next round. That read was among the last before a quiet time, so none came. The logs showed nothing; we found it in the code, and it fits the record. | Fixed in `3be7f37`. `test_cache_rounds.py` failed before. |
| `test_a_skewed_node_...` on V | It could not fetch libfaketime | That machine had no network. | Ran it on S. |

Two passes deserve a note.

- `bare-site` at `e059838` took 612 s, of which about 560 were under load, and its steps were not kept. All its pages go to the bucket, and we guess that its switches waited long before they fenced. It took 60 s at `2f80a28` and 55 s at `a292309`.
- When the writer's primary was replaced under load, 11 `maybe_lost` lines stayed open in the damage report. The judge allows those after a database has lost its disk.

A last round ran all 74 tests of `tests/drills` once at `bff09ca`, on V, and is not in the table below. All passed but `overload`, which had failed on those machines before.
`dangling-rows --load rough` was among them.

## The window

A transfer's window held what had been stored in the last second, and 2 MiB more. With a round trip of over a second, that remembers only the last burst, so it grew by 2 MiB a trip.
The rough load's lags are of just that length. On virtual time:

| Seconds for 100 MB at 1,000 Mbit/s, with a round trip of | 0.16 s | 1 s | 2 s | 3 s | 4 s | |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.5 | 13.0 | 25.0 | 37.0 | 49.0 | |
| A round trip and a second at the latest rate | 1.5 | 6.5 | 10.4 | 15.4 | 16.5 | It queued too much behind large files. |
| **Two round trips, if that is more than before** | 1.5 | 7.6 | 10.4 | 12.5 | 16.4 | |

That first took a stall of 30 s for the round trip, and then queued 45 s of copies on 10 Mbit/s. A round trip now counts as 4 s at most.

## How not to run them

Five `ha` labs and a small one at once took a 32-thread machine to a load average of 500, with their disks in memory. They all passed, in up to 15 minutes each,
and nothing else could run. One lab on each 8-core machine went through the whole list in a quarter of an hour.

## On 0.5.0

`make drills` has not been run whole on this release. We tried on a 32-thread machine that other labs shared, and repeated the mistake above.

- At `2be51c3`, four at a time and at a load average of 200 to 350, 21 passed and 6 failed before we stopped the run. None of the six showed a lost write or a wrong answer.
  `returning-deletes`, `hung-fence`, `frozen-nodes` and `stalled-replica` had uploads refused for 135 to 374 s. That was in the same ten minutes, and in three of them Garage logged timeouts or a locked database.
  `swamped-stores` had its switch refused. In `overload` the clients did not keep up, and writes went unanswered.
- At `28baf00`, with less beside them, 23 passed and none failed. Those were the tests of restores, upgrades and store checks, with `returning-deletes` and `hung-fence`.
- At `1db7c48`, `swamped-stores`, `frozen-nodes`, `stalled-replica` and seven other drills passed, and none had failed when this was written.

So we take the first run's failures for a starved machine. That is not shown for `overload`, which was not run again.

## The runs

S is a shared 32-thread machine, at load averages of 150 to 500. V is a virtual machine with 8 slow cores, and one lab. We stopped some runs, for want of time or processor,
and those count for nothing.

| Test | Every attempt |
| --- | --- |
| `aborted-switches` | `e059838` V: pass |
| `bare-site` | `4e6a6da` S: pass; `e059838` V: pass; `67770ee` S: stopped; `2f80a28` V: pass; `a292309` V: pass |
| `blackouts` | `cc8250e` V: pass; `e059838` V: pass |
| `bodies-without-rows` | `cc8250e` V: pass; `e059838` V: pass |
| `burnt-site` | `4e6a6da` S: pass; `e059838` V: pass |
| `busy-housekeeping` | `cc8250e` V: pass; `e059838` V: pass |
| `careless-copy` | `cc8250e` V: pass; `e059838` V: pass |
| `cuts-after-switches` | `cc8250e` V: pass; `e059838` V: pass |
| `cuts-before-switches` | `cc8250e` V: pass; `e059838` V: pass |
| `cuts-during-switches` | `cc8250e` V: pass; `e059838` V: pass |
| `dangling-rows` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `dangling-rows --load heavy` | `a41ade9` V: pass; `e059838` V: pass |
| `dangling-rows --load rough` | `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: **fail** |
| `expired-tombstones` | `cc8250e` V: pass; `e059838` V: pass |
| `filled-nodes` | `cc8250e` V: pass; `e059838` V: pass |
| `frozen-nodes` | `4e6a6da` S: pass; `e059838` V: pass |
| `frozen-site` | `4e6a6da` S: pass; `e059838` V: pass |
| `full-disks` | `cc8250e` V: pass; `e059838` V: pass; `e059838` V: pass |
| `full-link` | `cc8250e` V: pass; `e059838` V: pass |
| `harmless-commands` | `cc8250e` V: pass; `e059838` V: pass; `e059838` V: pass |
| `hasty-wipes` | `cc8250e` V: pass; `e059838` V: pass |
| `hung-database` | `cc8250e` V: pass; `e059838` V: pass |
| `hung-fence` | `cc8250e` V: pass; `e059838` V: pass |
| `interrupted-rejoin` | `cc8250e` V: pass; `e059838` V: pass |
| `interrupted-rejoin --load heavy` | `a41ade9` V: pass; `2f80a28` V: pass |
| `interrupted-rejoin --load rough` | `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `killed-nodes` | `4e6a6da` S: pass; `e059838` V: pass |
| `lagging-blobs` | `cc8250e` V: pass; `e059838` V: pass |
| `lagging-rejoin` | `e7975dc` S: **fail**; `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `large-files` | `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `large-pages` | `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `late-blob` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `long-partition` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `long-partition --load heavy` | `a41ade9` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `long-partition --load rough` | `a41ade9` V: pass; `e059838` V: **fail**; `2f80a28` V: pass |
| `new-witness` | `cc8250e` V: pass; `e059838` V: pass |
| `new-writer-lost` | `cc8250e` V: pass; `e059838` V: pass; `e059838` V: pass |
| `no-witness` | `4e6a6da` S: stopped; `cc8250e` V: pass; `e059838` V: pass |
| `orphaned-commands` | `cc8250e` V: pass; `e059838` V: pass |
| `orphaned-repairs` | `4e6a6da` S: pass; `e059838` V: pass |
| `orphaned-switches` | `cc8250e` V: pass; `e059838` V: pass |
| `overload` | `e41e1ed` S: pass; `cc8250e` V: **fail**; `4bda385` V: **fail**; `e059838` V: **fail** |
| `preflight` | `cc8250e` V: pass; `e059838` V: pass |
| `racing-operators` | `cc8250e` V: pass; `e059838` V: pass |
| `random --hot --seed 7091` | `cc8250e` V: pass; `2f80a28` V: pass |
| `random --hot --seed 7116` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --hot --seed 7138` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --hot --seed 7154` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --hot --seed 7177` | `cc8250e` V: pass; `2f80a28` V: pass |
| `random --load heavy` | `a41ade9` V: pass; `e059838` V: pass |
| `random --load rough` | `a41ade9` V: pass; `e059838` V: pass |
| `random --seed 1027` | `cc8250e` V: pass; `e059838` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --seed 1064` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --seed 1096` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --seed 202` | `cc8250e` V: pass; `2f80a28` V: pass; `2f80a28` V: pass |
| `random --seed 2027` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --seed 204` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `random --seed 211` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `restored-nodes` | `4e6a6da` S: pass; `e059838` V: pass |
| `restored-primary` | `4e6a6da` S: pass; `e059838` V: pass |
| `returning-deletes` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `rolling-restart` | `cc8250e` V: pass; `e059838` V: pass |
| `rolling-restart --size ha` | `e41e1ed` S: pass; `cc8250e` V: **fail**; `e059838` V: pass |
| `saturated-link` | `cc8250e` V: **fail**; `e059838` V: pass; `2f80a28` V: pass |
| `scrambled-starts` | `cc8250e` V: pass; `e059838` V: pass |
| `second-failover` | `4e6a6da` S: stopped; `cc8250e` V: pass; `e059838` V: pass |
| `skewed-clocks` | `4e6a6da` S: stopped; `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `standby-away` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `starved-content` | `cc8250e` V: pass; `e059838` V: pass; `2f80a28` V: pass |
| `stores-go-back` | `994e3bc` S: pass; `e059838` V: pass |
| `stranded-resends` | `4e6a6da` S: pass; `e059838` V: pass |
| `swamped-stores` | `cc8250e` V: pass; `e059838` V: pass |
| `test_a_backup_serves_no_older_row_while_the_auditors_are_down` | V: pass |
| `test_a_replica_takes_over_at_a_certain_death_though_it_lacks_much_log_and_never_on_silence` | V: pass |
| `test_a_report_waits_for_a_bucket_that_is_down_and_lists_what_its_restore_took` | `d413b7b` S: pass; V: pass |
| `test_a_shard_outlives_the_loss_of_its_new_primary_while_the_old_one_is_copied_afresh` | V: pass |
| `test_a_skewed_node_with_another_gone_is_named_as_the_cause` | V: **fail**; S: pass |
| `test_a_user_who_cannot_read_the_settings_is_not_told_that_they_are_safe` | V: pass |
| `test_backups_of_both_sites_undo_a_delete` | V: pass |
| `test_lost_machines.py` | S: the two without Cassandra replaced passed once the lab was mended; `2f80a28` V: pass |
| `test_one_site_in_cells_takes_every_read_through_a_switch` | `e059838` V: pass |
| `two-places-lost` | `4e6a6da` S: stopped; `cc8250e` V: pass; `e059838` V: pass |
| `wiped-nodes` | `4e6a6da` S: pass; `e059838` V: pass |
