# A restored backup made a controller run an old order again

**Found by** an independent check of `ha` labs, seeded sites and rotation.

**How it showed.** A `--give-up-on` that had long ended abandoned a healthy standby. A failover ran its hooks again, and its stale record replaced the true one. On the base of this work both scripts held in their one run, while the simulator showed the bug.

**Cause.** Any record with no outcome was taken over, a million revisions ahead.

**Fix.** A record is taken over only once the site's databases have been checked. If one has gone backwards since the order, the record is closed as `unknown` at its next revision, which the true record outranks. The failover that the journal still waits for goes on.

**Cost.** An operation whose controller dies and whose site is restored meanwhile must be given again. With no scribe in office, no database can be checked, and a move that is under five minutes old is still taken over.

**Test.** `test_a_restored_record_of_an_order_is_not_run_again` in tests/simulation/test_custody.py.
