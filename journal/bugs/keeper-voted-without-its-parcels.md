# A replaced keeper voted, and `check` passed, before it had any parcel

**Found by** an independent check of disks and stores, on labs of 0.7.0. It was a known issue.

**How it showed.** The witness's keeper was started on an empty disk while the standby was catching up. `status` counted it while it held none of 30 MB. The writer was then lost, and a failover with a complete report lost 150 of 150 carried files.

**Cause.** A keeper voted as soon as it had the entries, and fetched its parcels afterwards. Nothing told of that.

**Fix.** A keeper whose disk is empty or old first takes every parcel that its answering peers have. A parcel that none has, a peer that falls silent and a full shelf do not keep it out. It then goes on asking, denies none that it may have lost, and says so in its tip, which fails `check`. One task now does all such fetching, from one set of what is lacking, so no parcel is stored twice and none waits behind a missing one. Damage to a file of parcels is remembered across a restart.

Voting at once and only reporting the gap was the other design. It hides nothing, but leaves a quorum that has not got the data which it is counted for.

**Cost.** Such a keeper fetches the parcels that it lacks at a megabyte for each round trip, before it votes. Its place is out of the quorum for that long: about a minute for 30 MB at 4 Mbit/s, by arithmetic. A failover that needs its vote waits too. At first a keeper that had only rebooted waited as well, which would have held a failover up for parcels that it never had. It now fetches them after it votes, and `check` fails meanwhile. A site that is lost during the catch-up can still take the only copy, and the report lists that put.

**Test.** `test_a_replaced_keeper_counts_only_once_it_has_its_parcels` and the three after it, in tests/simulation/test_stuck_refills.py. model/erasing.pml has the rule.
