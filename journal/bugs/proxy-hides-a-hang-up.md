# Behind a proxy that hides a hang-up, an abandoned put replaced a later one (K276)

**Found by** an independent check of lost disks, behind an HAProxy with its default settings.

**How it showed.** One of two web processes was frozen for two seconds. A client gave up on a put to it, and saved a newer text through the other. The abandoned text then replaced that. With `option abortonclose` it did not.

**Cause.** The guard saw only the proxy's connection, which stays open.

**Fix.** The kernel says how long a request lay unread (`tcpi_last_data_recv`), with no wall clock. After more than 0.8 s its client may have given up. Such a write names the newest version that its guard had heard of by then, and the scribe numbers it only if its key has not been written since. Otherwise it gets 503. The HTTP guard, `write_terms` and the S3 gateway all do this.

- The guard keeps a short history of what it has heard, since a frozen process hears of newer versions as it wakes.
- The scribe already [remembered its recent puts](failover-applied-an-abandoned-delete.md). It now remembers deletes too, so that an abandoned put brings no deleted key back.
- These writes share calls of their own, which bypass the relays, so that a process that has fallen behind still batches. Within a call they are in the order in which they came.
- A patient client of a quiet key is not refused, which is where a [fixed allowance](write-outlasted-its-client.md) failed.

No message has changed. A scribe of 0.7.0 ignores the version, so the fix holds once the scribes have been upgraded.

**Cost.** 3.6 µs for each write in the web process, and 0.07 µs in the scribe. A patient client's write that lay unread is refused if its key is busy, or if the scribe has changed or has since numbered puts of 10,000 to 20,000 other keys. One run on a lab, with two web processes, Zipf's law over 5,000 pages, and a busy machine:

| Load | Writes | Refused by this rule | Refused as overload, as before |
| --- | --- | --- | --- |
| 200 a second | 3,000 | 0 | 0 |
| The same, with one process frozen for 2 s | 2,000 | 35 | 197 |
| A flood from 600 clients | 15,000 | 0 | 2,428 |

**Test.** `test_a_write_whose_hang_up_a_proxy_hides_replaces_no_later_one` and the three after it in `tests/simulation/test_waves.py`, `tests/guard/test_hang_ups.py`, and `model/hang_ups.pml` with `UNREAD`.

**Still open,** behind such a proxy:

- A wait inside the guard, as for a scribe (`test_a_write_that_waits_for_the_scribe_while_a_proxy_hides_its_hang_up_replaces_no_later_one`). The same rule would cover it, but the usual long wait is for a new scribe, which knows of no earlier put. So it would refuse every write that a switch or a takeover had held for 0.8 s. The new scribe would first have to read the recent keys from the journal. That was not built.
- A body too large for the socket's buffer. Its rest arrives as the process wakes, and the kernel counts from there.
- A client that gives up within 0.8 s, and a wait in the proxy's own queue, which no server can see.
