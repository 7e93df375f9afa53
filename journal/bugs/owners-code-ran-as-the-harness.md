# K153: a table owner's code ran as the harness

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** The owner gave its enum a cast to text. At the next commit that function ran as a superuser, and read the sealing keys.

**Cause.** The harness read and placed rows with its own rights. Casts, checks, domains, defaults, generated columns, triggers, and constants in indexes and statistics all ran with them.

**Fix.** Values go through their types' input and output functions. A statement that can reach other code is [confined](../confining.md), and runs as the owner.

**Cost.** A table with an index on the application's own function makes and drops a schema at each read. An independent check of an earlier form, on a loaded machine, had one-row commits take 97 ms and 39 kB of log there, against 52 ms and 2.5 kB on a plain table. `adopt` refuses a table whose owner may not use its functions.

**Test.** `test_a_first_copy_runs_the_owners_code_only_as_the_owner` in tests/adoption/test_access.py, and the four that follow it.
