# A failover lost carried puts whose key the old site could have given it

**Found by** the simulator, in seed 3070 with `--carry some`, on a commit that was later rebased. The cause is in 0.7.0 too.

**How it showed.** The standby's database was emptied, and stayed down while the writer acknowledged four carried puts. The writer lost power, and a failover began. The empty database came back and made a sealing key of its own. When the cell was promoted, the old site's database had been answering again for two seconds. Yet no parcel opened, and the puts were listed as lost. The rejoin replayed them.

**Cause.** A site took the other's keys only if that was a member, or if it had no key at all. Once it had one, it gave that to a fenced site, marked it as delivered, and ignored the keys that came in return. A database that was restored to before a `rekey` never asked either.

**Fix.** A site knows that it may lack a key if its own is not shared, or is of an earlier generation than the journal names. It then trades keys with the fenced site, both ways. Its auditors do so in each round, and a promotion does so before it opens any parcel or transaction.

The seed passes with the fix, but takes another course before the failover, so only the test is evidence.

**What stays open.** If the old site's database does not answer within 3 s, no database has the key. The puts are listed as lost until the rejoin. That takes the loss of both databases of one shard. Keeping the key in a third place would let a keeper read what it carries.

**Cost.** One more query in each cell's promotion, which was not timed. A cell that lacks its key opens up to 3 s later if the old site is silent.

**Test.** `test_a_failover_to_a_database_that_has_lost_the_sealing_key_takes_it_from_the_old_site`, in tests/simulation/test_parcels_in_recovery.py.
