# A failover took no write until every carried body had crossed twice

**Found by** an independent check of the system at its limits, on 759d12a5.

**How it showed.** The standby was away while 120 MB of files were carried to the witness. A failover at 10 Mbit/s had taken no write after 96 s. With 250 MB it ran out of time, with every key `maybe_lost`.

**Cause.** A row was sealed together with its body, so the promotion fetched every body and dropped it. The report fetched them again beside it, and waited for them all.

**Fix.** From level 2 a parcel's row is sealed apart, and a keeper gives it out alone, on a connection of its own. The report fetches bodies for 45 s, lists the rest as dangling and still arriving, and the repair that follows takes them from the keepers. See [slow is not dead](../slow-is-not-dead.md#parcels). The same failover opened after 7 s in one run, and after 0.3 s in a later one. That one's report was complete after 46 s, every file was served after 116 s, and 142 MB crossed.

**Cost.** About 45 bytes more in a parcel with a body, and one more connection to each keeper. A parcel that was made before `upgrade --finish` still crosses whole, and until then a report waits for every body. A body that the report had no time for answers 503 until it has come, and with `--no-repair` until `reconcile`.

**Test.** `test_a_failover_opens_and_reports_in_time_whatever_the_keepers_hold`, in tests/simulation/test_thin_links.py.
