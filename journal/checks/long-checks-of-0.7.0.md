# The long checks of 0.7.0

The last runs come first. Of the 67 drills, 58 have passed on some commit of 0.7.0, most in one form of four, and `saturated-link` fails. **`make drills` has not run whole.**
Six of the last 2,000 seeds failed. Two of them showed ways to lose an acknowledged put, which are fixed. **Two others still fail,** and are known issues.

## The last drills

There were 31 runs of 28 drills, on 32 cores that other labs shared. Three failed, and each failure was traced and mended before its drill ran again. `make demo` passed on 4214a9c0, in 130 s.

| Drill | Form | Commit | Seconds | Load: mean, most | Result |
| --- | --- | --- | --- | --- | --- |
| armed-failover | `--repair --carry-bytes 8192` | e0c9c319 | 117 | 67, 85 | Pass |
| uploads-in-a-power-cut | `--repair --carry-bytes 8192` | e0c9c319 | 131 | 62, 85 | Pass |
| troubled-move | `--repair` | e0c9c319 | 184 | 61, 85 | **Fail** |
| lagging-blobs | `--repair --carry-bytes 8192` | e0c9c319 | 88 | 50, 58 | Pass |
| rolling-upgrade | `--replication journal` | e0c9c319 | 94 | 51, 58 | Pass |
| database-takeovers | `--repair` | e0c9c319 | 206 | 63, 81 | Pass |
| new-site | `--replication journal` | e0c9c319 with a1bd460f | 156 | 60, 73 | **Fail** |
| troubled-move | `--repair` | e0c9c319 with a1bd460f | 264 | 55, 73 | **Fail** |
| other-witness | `--repair --carry-bytes 8192` | e0c9c319 with a1bd460f | 99 | 55, 72 | Pass |
| late-blob | `--repair --carry-bytes 8192` | A draft of 0eba58a4 | 81 | 70, 107 | Pass |
| dangling-rows | `--repair --carry-bytes 8192` | A draft of 0eba58a4 | 131 | 75, 107 | Pass |
| orphaned-commands | Plain | 0eba58a4 | 227 | 71, 82 | Pass |
| troubled-move | `--repair` | 0eba58a4 | 331 | 68, 82 | Pass |
| racing-operators | `--replication journal` | 1ed5f06b | 123 | 66, 99 | Pass |
| two-places-lost | Plain | 1ed5f06b | 128 | 70, 99 | Pass |
| burnt-site | `--repair --carry-bytes 8192` | 1ed5f06b | 127 | 90, 126 | Pass |
| orphaned-switches | `--replication journal` | 1ed5f06b | 202 | 91, 126 | Pass |
| stores-go-back | `--replication journal` | 1ed5f06b | 198 | 93, 126 | Pass |
| frozen-site | `--repair --carry-bytes 8192` | 4214a9c0 | 96 | 89, 124 | Pass |
| new-site | Plain | 4214a9c0 | 159 | 87, 124 | Pass |
| standby-away | `--replication journal` | 4214a9c0 | 131 | 51, 60 | Pass |
| blackouts | `--repair` | 4214a9c0 | 175 | 53, 62 | Pass |
| skewed-clocks | `--repair --carry-bytes 8192` | d2367415 | 94 | 38, 48 | Pass |
| no-witness | `--repair` | d2367415 | 82 | 38, 49 | Pass |
| lagging-rejoin | `--repair --carry-bytes 8192` | 800b846f | 83 | 53, 59 | Pass |
| new-witness | Plain | 800b846f | 172 | 55, 64 | Pass |
| overfilled-switch | Plain | 800b846f | 117 | 41, 53 | Pass |
| thin-link | `--repair` | 800b846f | 77 | 55, 77 | Pass |
| full-disks | `--repair` | 7eae2b5b | 138 | 58, 77 | Pass |
| large-files | Plain | 7eae2b5b | 51 | 15, 20 | Pass |
| large-pages | `--replication journal` | 7eae2b5b | 47 | 16, 20 | Pass |

| Failure | Cause | End |
| --- | --- | --- |
| troubled-move, first | The drill's. The writer's power cut left puts in flight, and `place replace` is refused while a finding is open. | The drill now runs `reconcile` there, as the runbook says, and that must end as `done`. |
| troubled-move, second | The product's: [a trade that had shared the seat ended as `refused`](../bugs/resumed-trade-says-nothing-changed.md). | Fixed. The third run passed. |
| new-site | The checker's. It wanted a resolved key read at every site that the run had asked, and so at the retired one. | It wants two. The same record then passed. |

An independent check read the changes to the drill and to the checkers.

We had feared that forwarded uploads would take the premises from the runs with `--carry-bytes 8192`. All 10 passed, with no premise missing.

Ten more runs came after those.

| Drill | Form | Commit | Seconds | Load: mean, most | Result |
| --- | --- | --- | --- | --- | --- |
| stalled-replica | `--repair` | 1faec0b0 | 128 | 66, 90 | Pass |
| cuts-after-switches | `--replication journal` | 1faec0b0 | 118 | 35, 60 | Pass |
| overload | Plain | 1faec0b0 | 130 | 111, 162 | **Fail** |
| overload | Plain | 2eb9ea1b | 70 | 29, 31 | Pass |
| orphaned-repairs | `--repair --carry-bytes 8192` | 1faec0b0 | 365 | 95, 162 | Pass |
| cuts-before-switches | Plain | 1faec0b0 | 132 | 25, 29 | Pass |
| scrambled-starts | `--repair` | 1faec0b0 | 156 | 25, 29 | Pass |
| full-link | `--repair` | 253a18be | 60 | 20, 45 | Pass |
| restored-primary | Plain | 253a18be | 80 | 31, 54 | Pass |
| saturated-link | `--repair --carry-bytes 8192` | 253a18be | 82 | 35, 54 | **Fail** |

Both failures were of the scenario, and broke no promise.

- **`overload`** ran while we had started too many labs. Its own clients sent 5 s late, writes went unanswered, and refusals took 12 s against a limit of 1. We ran it once more, on a quieter machine, to tell the machine from the product.
  That pass does not show that a starved site sheds its load in time.
- **`saturated-link`** gave page writes a p99 of 0.442 s with the witness and 0.723 s without, against a limit of 0.4. The machine was shared, but not starved. We have not traced it or run it again.

`make test` runs bare-site and rolling-restart. Six have no recorded run on 0.7.0: restarted-replica, hasty-wipes, filled-nodes, swamped-stores, starved-content and famished-content. Nor did the long tests with `--load rough`, `--load heavy` or `drill random` run.

## The last seeds

The goal was 2,000. They ran in batches of 40, each on main as it then was. One batch in six of the first kind had `--newcomers`, and one in three of the second had `--carry some`. The others were plain, `--replication journal` or `--armed`, in turn.

| Commit | Seeds | `--carry all --repair` | `--lose-data` | Other | Failed |
| --- | --- | --- | --- | --- | --- |
| e0c9c319 | 7400000 to 7400279 | 160 | 80 | 40 | 2 |
| 9f8362ef | 7400280 to 7400399 | 40 | 40 | 40 | 0 |
| e0955fc3 | 7400400 to 7400439 | 40 | 0 | 0 | 0 |
| 656980e5 | 7400440 to 7400519 | 40 | 0 | 40 | 0 |
| 0eba58a4 | 7400520 to 7400559 | 0 | 40 | 0 | 0 |
| e53c4d20 | 7400560 to 7400599 | 40 | 0 | 0 | 0 |
| 1ed5f06b | 7400600 to 7400639 | 0 | 0 | 40 | 0 |
| b73849ac | 7400640 to 7400719 | 40 | 40 | 0 | 0 |
| 4214a9c0 | 7400720 to 7400759 | 40 | 0 | 0 | 0 |
| 800b846f | 7400760 to 7400879 | 40 | 40 | 40 | 0 |
| 4c98440d | 7400880 to 7400919 | 40 | 0 | 0 | 0 |
| dbf68159 | 7400920 to 7400959 | 0 | 0 | 40 | 0 |
| 7eae2b5b | 7400960 to 7400999 | 40 | 0 | 0 | 0 |
| 1401acc4 | 7401000 to 7401079 | 40 | 40 | 0 | 0 |
| b33e5a2b | 7401080 to 7401119 | 0 | 0 | 40 | 0 |
| 9824920c | 7401120 to 7401159 | 40 | 0 | 0 | 0 |
| 1faec0b0 | 7401160 to 7401439 | 120 | 80 | 80 | 2 |
| fee71bfa | 7401440 to 7401559 | 80 | 40 | 0 | 0 |
| 28d3cdf4 | 7401560 to 7401679 | 40 | 40 | 40 | 0 |
| 12850e93 | 7401680 to 7401759 | 40 | 0 | 40 | 0 |
| 052c61db | 7401760 to 7401839 | 40 | 40 | 0 | 2 |
| 713d926a | 7401840 to 7401999 | 80 | 40 | 40 | 0 |
| All 2,000 | | 1,000 | 520 | 480 | 6 |

| Seed | Fault | End |
| --- | --- | --- |
| 7400085, `--carry all --repair` | A false alarm: "two writes committed" as one version. A failover applied an early put, and the old site, which was cut off, then committed the same put. The checker's record of an applied put lacks its condition, so the two differed. | It now takes them for one if the row and the request are the same. The seed then passed. Its script is in tests/simulation/test_excuses.py. |
| 7400274, with `--newcomers` too | The simulated operator listed the newcomers before the first epoch, so [none opened, and nothing said why](../bugs/spares-stop-the-first-start-unexplained.md). | `check` says why, and that operator waits. The seed then passed. |
| 7401378, `--carry all --repair` | [Two restarted keepers held up a switch's abort](../bugs/restarted-keepers-hold-up-an-abort.md), beyond what the checker allows. | Not fixed, and the checker was not eased. Nothing is lost. |
| 7401433, `--armed` | [A deposed guard acknowledged puts](../bugs/deposed-guard-acknowledges-past-the-consent.md) that an armed failover had not counted. | Fixed, and the seed then passed. |
| 7401774, `--carry all --repair` | [One missing parcel stopped a keeper's refill](../bugs/one-missing-parcel-stops-a-refill.md), and a carried put then lost its body. | Fixed, and the seed then passed. |
| 7401778, `--carry all --repair` | [A failover asks only once for a parcel](../bugs/failover-asks-once-for-a-parcel.md), so puts that never committed stay open. | Not fixed, and the checker was not eased. Nothing is lost. |

We saw the last four up to half an hour late, because we watched the count of batches and not their verdicts. No fresh seed or recorded check has run on the two fixes.
One seed in 330 failed, so the rate has hardly fallen, and more seeds would find more.

## The first seeds

The goal was 2,000. Only 300 ran, on two to four cores of a full machine, and none failed. They ran while 0.7.0 was being built, so most were on commits that lack some of its changes.

| Commit | Seeds | `--carry all --repair` | `--lose-data` | Plain | Failed |
| --- | --- | --- | --- | --- | --- |
| 188ee0c4 | 7000000 to 7000047 | 24 | 24 | 0 | 0 |
| 188ee0c4 | 7000048 to 7000071 | Stopped part way, and not counted | | | |
| f8d5a8e9 | 7000072 to 7000119 | 24 | 12 | 12 | 0 |
| 3b24d6e6 | 7000120 to 7000167 | 24 | 12 | 12 | 0 |
| 28d972af | 7000168 to 7000215 | 24 | 12 | 12 | 0 |
| 76309d6f | 7000216 to 7000263 | 24 | 12 | 12 | 0 |
| bedfb4d7 | 7000264 to 7000311 | 24 | 12 | 12 | 0 |
| 96ff9d64 | 7000312 to 7000323 | 12 | 0 | 0 | 0 |

On 0.6.1 about one fresh seed in 200 failed, so 300 that pass do not show that the rate has fallen.

## Fresh seeds beside the leader lease and the new write path

The goal was 1,700. Only 364 ran, since they waited whenever the machine's load was over 58, and it mostly was. They ran in batches of four, on main or on a commit under review, so two rows' ranges can interleave. Seeds 7100284 to 7100291 were skipped.

| Commit | Seeds | `--carry all --repair` | `--lose-data` | Plain | Failed |
| --- | --- | --- | --- | --- | --- |
| 185e0232 | 7100000 to 7100031 | 16 | 8 | 8 | 0 |
| 5685d6ae | 7100032 to 7100063 | 16 | 8 | 8 | 1 |
| a8c8e350 | 7100064 to 7100079 | 8 | 4 | 4 | 0 |
| 25f6e836 | 7100080 to 7100083 | 4 | 0 | 0 | 0 |
| 06533101 | 7100084 to 7100135 | 8 | 8 | 4 | 0 |
| 9b4bb9f4 | 7100096 to 7100111 | 8 | 4 | 4 | 0 |
| 37a43c65 | 7100112 to 7100127 | 8 | 4 | 4 | 0 |
| a1f83fb8 | 7100136 to 7100151 | 8 | 4 | 4 | 0 |
| 7ce600c7 | 7100152 to 7100183 | 16 | 8 | 8 | 0 |
| bc59329e | 7100184 to 7100187 | 4 | 0 | 0 | 0 |
| d2874237 | 7100188 to 7100195 | 4 | 0 | 4 | 0 |
| 0c727df3 | 7100196 to 7100199 | 0 | 4 | 0 | 0 |
| b6336d16 | 7100200 to 7100203 | 4 | 0 | 0 | 0 |
| 06c332c0 | 7100204 to 7100231 | 12 | 8 | 8 | 0 |
| 87438c7f | 7100232 to 7100271 | 12 | 4 | 8 | 0 |
| ddb5922a | 7100240 to 7100255 | 8 | 4 | 4 | 0 |
| 4dcca293 | 7100272 to 7100279 | 4 | 4 | 0 | 0 |
| 45a70b2b | 7100280 to 7100283 | 4 | 0 | 0 | 0 |
| 36441a22 | 7100292 to 7100311 | 8 | 8 | 4 | 1 |
| 7dadd5d8 | 7100312 to 7100331 | 12 | 4 | 4 | 0 |
| 17676d6e | 7100332 to 7100371 | 20 | 8 | 12 | 0 |
| All 364 | | 184 | 92 | 88 | 2 |

| Seed | Fault | End |
| --- | --- | --- |
| 7100046, plain | [The journal was collected on the marks of a restored database](../bugs/journal-collected-on-stale-marks.md), which lost acknowledged writes. | Fixed, and the seed then passed. |
| 7100292, `--lose-data` | A false alarm. A transaction was placed, and the power failed before it committed. The writer's database was restored twice. A failover then decided the transaction, could not read its values, and listed its rows as `lost`, where `maybe_lost` is true. Its sealing key had gone with a restore. | [Fixed](../bugs/applied-write-listed-as-lost.md), and the seed then passed. |

Two failures in 364 is about the rate of 0.6.1.

## Fresh seeds and drills beside the last features

Seeds 7300000 to 7300279 ran on nine commits from 4f7d6bae to 5679585c: 140 plain, 72 with `--lose-data`, and 68 with `--carry all --repair`. None failed. None had the seats, and only 52 had forwarded uploads.

At 4f7d6bae, 25 of the 61 drills ran once each, bare and with `--repair`, at load averages of up to 129. All passed:
aborted-switches, bodies-without-rows, busy-housekeeping, careless-copy, cuts-during-switches, dangling-rows, expired-tombstones, frozen-nodes, harmless-commands, hung-database, hung-fence, interrupted-rejoin,
killed-nodes, lagging-blobs, lagging-defaults, late-blob, long-partition, new-writer-lost, power-cuts, preflight, restored-nodes, returning-deletes, second-failover, stranded-resends and wiped-nodes.
The others, and every drill's other three forms, did not run, since the machine had no room.

## The nine seeds that failed on 0.6.1

| Seeds | Fault | Its script, in tests/simulation/ |
| --- | --- | --- |
| 2027011225 | [A late call stopped the writer](../bugs/late-call-rewinds-the-writer.md). | test_late_calls.py |
| 2027011459 | [Voided doubts came back](../bugs/voided-doubts-return-as-damage.md). | test_voided_doubts.py |
| 941106 | A simulated transaction outlived its server's restore. | test_late_calls.py |
| 940625 | The simulated tables did not show their gaps to the rejoin. | test_voided_doubts.py |
| 940600, 940674, 940815, 941233 | The checker excused [a put in doubt](../bugs/rebooted-keepers-need-a-give-up.md#what-cannot-be-settled) only beneath a void range. | test_excuses.py |
| 2027011066 | The checker did not excuse rows that went with the only whole database. | test_excuses.py |

The last seven passed with only the simulator and its checker changed. Both excuses were too wide at first: one dropped every check of transactions, and the other counted a reboot from before the put. An independent check had them narrowed. 2027011066 ran again after that. For the four with puts in doubt, we only compared their logged faults with the narrower rule.

## Seeds that failed in CI

On c564f88d, seed 239 with `--carry all --repair` showed [two faults of the rejoin](../bugs/rival-misses-collected-writes.md). Both are fixed, and the seed then passed.
