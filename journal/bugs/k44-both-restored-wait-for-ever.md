# Two databases that were older than the journal waited for each other

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** Both sites answered 503, and no command ended it.

**Cause.** A full copy needs a whole source, and each was the other's.

**Fix.** `status` names the cause and the command. `failover --to WRITER --accept-backup` lets the writer take what the other database has, and count that as whole up to the journal's start. Later deletes are applied, and later writes listed under `damage`. It is refused if the other site has a whole copy, or is silent and not confirmed down.

**Cost.** What lay between the later backup and the journal's start is given up unlisted, on the operator's word. The shard serves only once the later writes are listed. With a transaction of 110,000 rows among them, the command took 54 to 60 s in three runs, at load averages of 70 to 150 on 32 cores.

**Test.** `test_two_databases_that_are_older_than_the_journal_go_on_with_what_either_has_on_the_operators_word` in tests/simulation/test_backups.py.
