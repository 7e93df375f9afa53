# A quicker report and repair

The report of 60,000 keys took 3.8 to 9.9 s against a target of 5, and their repair 27 to 46 s against 30. With rows stalled too, nothing
had been profiled. `repairing/nodes.py` wraps `siteswitch bench` and gives each step's time and each node's processor time.

## Where the time went

One run of each, on a 32-thread machine that other jobs kept at a load of 80 to 90. So the processor times say more than the others.

| Stalled | Report step, s | Controller, CPU s | Old site catches up, s | Repair step, s | Controller, CPU s |
| --- | --- | --- | --- | --- | --- |
| Bodies | 4.7 | 3.5 | 15.4 | 34.8 | 28.2 |
| Rows and bodies | 3.0 | 2.9 | 11.3 | 39.2 | 29.8 |

The controller's profile was flat: apart from the event loop and the database driver, no line had 5% of the samples. Meanwhile the new writer's two auditors were nearly idle, and
for the first quarter of a rejoin so was the controller.

What the database costs for each key, from one client on that machine, with 30,000 rows of 2 KB:

| Call | µs |
| --- | --- |
| Record a new finding | 13 to 26 |
| Set aside a loss whose row never came | 16 |
| Set aside a loss whose row is here | 66 |
| Commit a replay, 100 to a batch, 6 to 9 batches at once | 192 to 223 |

## Options

| Option | Verdict |
| --- | --- |
| **Share pages with the site's auditors** | Taken. They are running and connected, and they grow in number with the site. A page of the report only reads. A page of a repair could already run twice. So when one fails, the controller does the page itself, and that covers a rolling upgrade too. |
| Start worker processes from the controller | Not built. Starting Python and connecting would take a good part of a report's time, and the simulator could not run them. |
| A second, bulk write path for replays | Not built. It would repeat the order of intent, body, row and eviction, on which every promise rests, and each body is still one request. |
| **Repair while the old site catches up** | Taken. A replay needs only that its losses are set aside. After a failover that was incomplete, or a give-up, the old order stays, since the list of losses is not final until then. |
| Repair first, and let the old site serve afterwards | Simpler, but a long repair would keep the standby from serving. |
| **Trust the watermark for the files that a page lists** | Taken, unless the file has an open finding. Before, each was fetched and hashed: about 11,000 requests. |
| **Read heads in the report only for keys that are lost or whole** | Taken. A dangling key needs none. |
| `MERGE`, or sorted input, for recording findings | 12.8 to 14.5 µs against 13.5 to 20. Within the noise, so dropped. |
| Smaller batches of commits | 148 µs at 32 and 125 at 16, but the database's own time rises from 193 to 282. A batch of 100 takes a tenth of the key locks, so batches run in turn. Dropped. |
| **Split each batch of replays by its locks, and commit four parts side by side** | Taken: 66 and 77 µs against 166 and 168, and 113 in two parts. Not for the application's writes, whose commits would then take the connections that reads need. |
| Replay from the old site's live rows, before it has set them aside | Not built. It breaks the rule that the old site sends nothing until it has sealed its past, and that site could apply no replay meanwhile. |
| Keep the report up to date all the time | Not built. Watermarks already bound it. Asking a stalled store again and again about 60,000 bodies costs more than asking once, and the answer must be fresh. |
| Batches of inserts in Cassandra | Not built. By default it refuses a batch over several partitions above 50 KiB. |

One hazard was new. Whether a write "never committed" depends on what the journal says of the old site's rows, and an auditor's view of the
journal may be older than the controller's. So each page carries the controller's version, and an auditor first waits until it has seen that.

The simulator's keys fit in one page, which the controller keeps for itself. We ran its seeds with pages of one key too.
`tests/simulation/test_crew.py` kills an auditor before and after a page, and loses its answers.

## Results

Each row is one run of `bench emergency` on a 32-thread machine that ran nothing else. Its host was shared, and the last column says how long
the machine waited for it. Before, the same benchmark gave 1.1 to 1.8, 3.8 to 9.9 and 27.5 to 46.4 s, and with rows stalled 2.3, 5.7 and 44 s.

| Stalled | Arrangement | Open, s | Report, s | Repair, s | Of which before it starts | Waited, CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| Bodies | Shared pages, and an early start | 1.42 | 4.0 | 20.7 | 2.3 | 176 |
| Rows and bodies | The same | 2.63 | 5.3 | 32.5 | 10.2 | 240 |
| Bodies | **And trusted files, half a share for the controller, and split commits** (`7e1f15b`) | 1.16 | 2.9 | 16.7 | 1.6 | 14 |
| Rows and bodies | The same | 2.76 | 5.0 | 27.6 | 8.7 | 121 |

On a machine with a load of 160, the second scenario gave 3.1, 6.1 and 48.5 s: sharing gains little when no core is free.
The runs did not alternate, and the later ones waited less for their host, so they do not show what the last three changes gave.

`bench report --rate 3800` took 18.0 s for 600,000 keys at `7e1f15b`, against 28.1 s before. The controller peaked at 242 MiB, and no auditor
passed 211 MiB in any of these runs. The controller is still busy throughout: it reads the journal three times and records every line.

We aimed at half of each target, and reached it nowhere. With rows stalled, opening writes still misses its 2 s and the report is at its limit.
The promotion is unchanged. For 57,000 losses its scribe decodes, checks, journals, sets aside and evicts, in 1.6 to 2.1 s against 0.5 with none,
and no one of those stands out. Only opening writes before the losses are recorded would remove that, and every promise about resends rests on the order.

## Finding what lags

`bench blobs` could name the lagging files only by failing over, and a dry run only counts keys above the watermarks. `lagging` reads the same
intents and asks the stores about each. It starts on what the nearest keeper has while it asks a quorum where the journal ends, which hides that
round trip. It reads entries that are not yet known to be safe, since with the writer dead they never will be.

On the quiet machine, among 10,000 files, three listings of 1,000 took 0.69, 0.51 and 0.47 s. The failover and its export took 2.6 s. Against the
34.9 s that `rclone` once took for a million, that would be 50 to 75 times, still short of 100. We did not run the million. On the busy machine
the controller took 0.3 s of 0.65, nearly all of it the 1,000 requests to the blob store, and the command's own start took the rest.
[The million came later](finding-lag.md).

## Giving up, twice

The independent check killed auditors and controllers during `reconcile --give-up-on`. Of 952 files that it gave up, 148 ended as "deleted since", so the list
of what had been given up left them out. The page was done again, and found its own tombstones. A rollback had long been recognised by its body, but a tombstone
has none. The removal now carries an idempotency key made from the version that it removes, and a repair asks for that key. It is remembered for 2 hours, so
a first repair later than that after the crash would still say "deleted since".
