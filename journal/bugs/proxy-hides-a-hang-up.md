# Behind a proxy that hides a hang-up, an abandoned put replaces a later one (K276, open)

**Found by** an independent check of lost disks, behind an HAProxy with its default settings.

**How it showed.** One of two web processes was frozen for two seconds. A client gave up on a put to it, and saved a newer text through the other. The abandoned text then replaced that. With `option abortonclose` it did not.

**Cause.** The guard sees only the proxy's connection, which stays open.

**Not fixed.** The manual now names the option. This design was reasoned through, and not built:

- The kernel says how long a request lay unread (`tcpi_last_data_recv`, as `django/clients.py` uses it), with no wall clock.
- The scribe now [remembers its recent puts](failover-applied-an-abandoned-delete.md). If it remembered deletes too, a write that had lain unread could name the newest version from before it arrived, and get 409 if its key had been written since. A patient client of a quiet key would not be refused, which is where a [fixed allowance](write-outlasted-its-client.md) failed.
- The guard needs a short history of the versions that it has heard of, since a frozen process hears of newer ones as it wakes.

That covers a frozen or starved process. It does not cover a wait in the proxy's own queue, which no server can see. Applied to the waits inside the guard, it would refuse racing writes of a busy key in each switch, so that part needs measuring.

**Test.** `test_a_write_whose_hang_up_a_proxy_hides_replaces_no_later_one` in `tests/simulation/test_waves.py`, which is expected to fail.
