# PostgreSQL 16 and 17, and a managed service's role

## The problem

Only PostgreSQL 18 was accepted, and the first `adopt` asked the catalog for a superuser. A trial with four applications put that second among the reasons not to adopt the harness: most sites would have had to migrate their database first.

## What the older servers lack

We chose one text of SQL for all three versions wherever that was possible, since a branch is tested on only one of them.

| Lacking | What is done | What else we thought of |
| --- | --- | --- |
| `crc32`, for a key's lock | Ten bits of MD5 | The server's own `hashtext`. But Python must compute the same, and so must the other site, whose order of locks replication follows. |
| `crc32c`, for a revision's checksum | 60 bits of SHA-256, with bit 60 set. A sum of 32 bits is an earlier release's, and is checked as before. | CRC-32C on 18 alone. A subscription carries the sum, so a 16 could not have checked it. |
| `RETURNING old` | `add_rows` first adds or locks the heads, and then raises them in a statement with a later snapshot. | An `UPDATE ... FROM`, whose join could keep a plan from when the table was empty. |
| `MERGE` on a view, or with `RETURNING` | One statement, in which an `INSERT` takes the names that an `UPDATE` did not find | Two statements, which would confine the owner's code twice. |
| `transaction_timeout` | A connection remembers each node's version, and tries again if that has changed. | A `SET` after each login, which costs a round trip between the sites. |
| `MAINTAIN` | It is left out of the comparison of grants, or `GRANT ALL` would differ between the sites. | |

That costs something on 18 too. These are three alternating runs on one server, at a load of about 57 on 32 cores, in microseconds:

| | Before | After |
| --- | --- | --- |
| The server's CPU for a put, in batches of ten | 169, 169, 171 | 179, 178, 187 |
| Checking a small revision's sum | 0.6, 0.5, 0.6 | 2.5, 2.6, 2.0 |
| A call of `add_rows` with three rows | 548, 327, 415 | 650, 665, 638 |

Three differences are not a matter of syntax.

- **Before 18, a deferred trigger runs as whoever fires it.** `begin_round` had the harness's rights and made constraints immediate, so an application could have had its own trigger run as the harness. The part that needs the rights is now `take_round`, which only defers.
- **Before 18, a slot that meets a change while its publication is missing fails for ever.** A first patch dropped the slots whenever the auditors made the publication again. That misses `pg_restore --clean`, which makes it again by itself. Each slot now has a bookmark of its publication's oid.
- **16 cannot hold a row back from a subscriber until its replica has it.** A takeover could then undo a row that the other site has. A warning would not be safe, so such a server drops its slots and makes none, and `check` says to replicate by the journal.

## Rights

A function's own `SET` clause needs a grant on the parameter, which the documents of RDS and Cloud SQL do not promise. `swap_settings` now sets them inside the function, so the four `siteswitch.*` grants are gone, and `deadlock_timeout` is optional.
`BYPASSRLS` is asked for only where a table forces row security. Without it a confined statement would silently miss rows, so each use of a table now checks for that.
The rights to make an event trigger, to set `session_replication_role` and to use slots are tried in a block that is rolled back, since a service may grant them with no trace in the catalogs.

**No real service was tried.** Stock PostgreSQL gives event triggers only to a superuser, so the test's role is one for its first `adopt`. For the rest it has `pg_monitor`, `pg_signal_backend`, `CREATE` on the database and `SET` on `session_replication_role`.
