# Finding 1,000 lagging files among a million

The target is 100 times quicker than `rclone check`. The `lagging` command had been timed only among 10,000 files, because the one run
of `bench blobs` with a million was stopped after 9 silent minutes. [Performance](earlier-figures.md#finding-lagging-files) has the result.
Figures here are from a quiet machine with 32 threads, unless they say otherwise.

## Why the benchmark did not finish

Garage on SQLite took 50,000 files in 27.6 s, so a million needs over 9 minutes. Counting its tables during a load on a busy machine showed a
second fault. Of 150,000 objects, 133,000 were still queued for its Merkle tree, which grew by about 300 objects a second. A measurement that
followed the load would have shared Garage with that work. The old figure for `rclone`, 34.9 s, may have.

| Option | Verdict |
| --- | --- |
| **Load on LMDB, wait for the Merkle tree, then `garage convert-db`** | Taken. 100,000 files took 23 and 25 s, and 9 and 10 s more to finish, convert and sync. A million took 279 and 111 s. Every object is still a real PUT. |
| Stay on LMDB afterwards | Would save the conversion, but a large lab would then differ from a small one, and [cannot carry the standard load](blob-store-fsync.md). |
| Load several scratch Garages and merge their tables, or write the rows directly | Not built. Both copy Garage's format into the lab, and leave the whole Merkle tree to build. |
| Drop the Merkle queue | Not built. A node of the `ha` lab refills by that tree. |
| Load one site and copy its disk | No gain: the sites load side by side, and each Garage has one writer. |

Two things in the benchmark could have flattered us. The lagging files had consecutive names, so they shared a few pages of Garage's index.
They are now spread through the store. And `rclone` ran once, first. It now runs three times, in turn with ours, and its count of matching
files is printed: 1,000,000 each time.

## Where the time goes

`finding-lag/variants.py`, among 10,000 files. Each cell is the first call of a fresh process and the median of nine, in ms. The last three
columns are 1,000 requests for absent objects and nothing else, with so many in flight.

| Threads of the S3 client | API | Command, after those | GET, 32 | GET, 256 | HEAD, 256 |
| --- | --- | --- | --- | --- | --- |
| 32, the default | 391, 225 | 349, 360 | 215, 199 | 273, 174 | 154, 144 |
| 4 | 365, 222 | 416, 379 | 208, 195 | 224, 174 | 138, 146 |
| 2 | 326, 208 | 395, 374 | 213, 203 | 266, 174 | 155, 146 |
| 1 | 369, 230 | 413, 388 | 198, 194 | 304, 157 | 127, 152 |
| 32 again | 330, 272 | 401, 445 | 247, 212 | 202, 199 | 169, 169 |
| 4 again | 408, 300 | 487, 451 | 225, 208 | 288, 177 | 146, 151 |
| 2 again | 419, 281 | 397, 408 | 215, 198 | 264, 169 | 140, 141 |

**A wrong guess.** On a busy machine three quarters of the controller's samples were in the S3 client's 32 threads, many of them in `malloc` and
in waking each other. We expected fewer threads to help, and they changed nothing. Two clients at once each took nearly twice as long (0.48 s
against 0.28, on the busy machine), so the limit is probably the lab's Garage and its front, at about 6,000 requests a second.

| Option | Verdict |
| --- | --- |
| HEAD first, and GET only what is there | Saves 30 ms when everything is absent. But a body that is there must still be hashed, and would take two requests. Dropped. |
| Fewer requests in flight | The first call gains up to 100 ms by opening fewer connections, and later ones lose 25. A store that is 20 ms away would lose far more. Dropped. |
| List the bucket from the first lagging name | One request if the names are consecutive, as the old benchmark's were. In a real store each would need a page of its own. Not built. |
| Answer from the watermarks, or from what the auditors last saw | Needs no request, but names files that have arrived, and is worst just when the auditors are stuck. The dry run of a failover already counts that way. Not built. |

## Starting the command

| | Median of 21, ms |
| --- | --- |
| Python alone | 16 |
| Importing only click, msgspec, ssl, http.client and tomllib | 108 |
| Importing the command | 136 |
| **The same, with `gc.freeze()` before the exit** | 131 |
| The same, with the collector off during the imports too | 122 |

Our own modules are a fifth of it, so importing them lazily could save little. The freeze is one line, and its gain is within the noise. Turning the
collector off would have to happen as the package is imported, in the tests and the servers too, so we did not.

pip compiles every package except an editable one, and the machine set `PYTHONDONTWRITEBYTECODE`. So each command compiled our source again, for
about 30 ms of processor time on the busy machine. `make install` now compiles it, as an ordinary install does.

Among 50,000 files, the commit before all this gave 0.63, 0.47 and 0.45 s for the command. Among 100,000 on the same machine, before the freeze, it was 0.74, 0.43 and 0.42.
So the command is only a little quicker. It would have to take 0.38 s to meet the target, and on a million it took 0.39 at best.

## `reconcile` with nothing to repair

It takes 2.2 s, nearly all of it in two waits of about a second. The first is for the other site to have set aside every known loss, and the second for
its watermarks to cover the repairs, as recorded in its body stores once a second. Neither is a sleep that could be cut. Skipping the second when
nothing is open looks safe, but `rejoin` repairs early and then counts on that wait, and so does a `reconcile` that repeats an interrupted one. We left it.
`rejoin` waits for the watermarks once more, before it lets the old site serve.

On the same machine as `blobs`, `bench sizes` was slower than at `83c132c`, which gave 1,916 pages of 30 KB a second, and 3.3 s to write and 4.2 s to read 1 GiB. The new run
waited 15 CPU-seconds for its host, and the two were not run in turn, so we cannot say whether the code is slower.
