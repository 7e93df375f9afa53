# The check of a restarted database took minutes under load

**Found by** an independent check of `ha` labs, seeded sites and rotation.

**How it showed.** After two restarts at 500 writes a second, every write got 503 for 157 s.

**Cause.** The check asked the body store about every open intent, again for each batch of the journal, while each refused write stored its body at every retry. After a second restart it waited for fates that the scribe would give only once that restart had been announced.

**Fix.** It asks only about uploads of over 2 MB, for a second at a time, and remembers the answers. It waits for the others, which the scribe settles within about 4 s. It starts again when the life changes. A guard that was fenced tries again only once the database is admitted.

**Cost.** A restart can wait about 4 s for a small write whose body was never stored.

**Test.** `test_a_restarted_database_is_checked_in_seconds_though_many_writes_wait_for_a_jammed_store` in tests/simulation/test_replaced_databases.py. The stall was never repeated on a lab, before or after.
