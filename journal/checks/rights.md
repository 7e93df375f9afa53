# Trying the rights of adopted tables in 0.7.0

A reviewer who wrote none of it read what 0.7.0 changes in the rights of adopted tables, and tried the doubtful sequences on small labs of the unchanged programs. One ordinary role played the application, and owned some tables. Another role owned a table with a tenant's check, and a private table that the first could not read. The harness was a superuser. The machine was busy, so no time here is a measurement.

## What broke

| Sequence | Result | Control | Now |
| --- | --- | --- | --- |
| The auditors place a row at the standby, and wait for its index. The table's owner runs `CREATE INDEX CONCURRENTLY` on an expression with a constant call, and lets them go on. | The owner's function ran as the harness, in two runs of two. The executor evaluates an index's constants as it opens it, ready or not. | With `CREATE STATISTICS` it did not. | Fixed in cbfbd712, and held in a rerun |
| A role that may create in `public` makes `concat(text, regtype, text)` at the standby, and writes rows of eight tenants. | Its function ran as the table's owner, and copied the private table. The call that places many tenants' rows names `concat` under the application's search path, where an exact overload beats `pg_catalog`. | With one tenant it never ran. | Fixed in 67ec0390, and held in a rerun |
| The same role makes `to_jsonb(text)` at the writer, and commits a row. | Its function ran as the owner, and sent it the private value in a warning. That statement is as it was in 0.6.1. | Without the function, nothing was sent. | Held in a rerun after 67ec0390, which leaves such a schema out of the path |
| After that fix, the role makes the function from another session, during its REPEATABLE READ transaction. | It ran as the owner again, and sent the private value. The look for overloads reads the old snapshot, and the parser does not. | At READ COMMITTED it did not. | Fixed in 97c4486e, and held in a rerun |
| A superuser runs `REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC`. | Commits on a table with a deferrable trigger got 42501 for `siteswitch_twins`. Neither the auditors nor `adopt` mended it. | The commit before it passed. | Fixed in 14542060, and held in a rerun |
| A first `adopt` runs on a database with a deferrable trigger. | In two labs of three it ended `needs_attention`, having raced the auditors to make the twins. | None: it was seen by chance. | Fixed in b0cdef86 |
| `CREATE SCHEMA` makes a child of an adopted table. | It was accepted, where `CREATE TABLE` is refused. We expected its index to run as the harness too, and in two tries it did not. | None was run. | Refused since cbfbd712 |

## What held on a lab

- `under_settings` gave its caller no table, role or setting that it lacked.
- `vet_rows` returned only the names of the caller's backend and server, and a count of placings. `vet_locks` and `probe_twins` told nothing.
- The role could not lock `code_lock`, or change the list of rules.
- Dropping a trigger outside a migration was refused, by itself or through its function. Calling itself a migration let the role drop nothing of another's.
- All the rows of eight tenants reached the standby.

## What was only read

- **The list of rules.** We followed renames, `ADD CONSTRAINT USING INDEX`, concurrent reindexing and dropping, a migration at REPEATABLE READ, and the auditors' round beside each. None left a missing rule served.
- **Placing.** Settings are put back after each tenant. A lack of memory or disk lists the row, which is tried again.
- **`adopt`'s ending.** Each refusal that can follow a fence or an added key ends `needs_attention`. A run can finish an earlier removal before its checks, and still say that nothing changed.
- **`--observe`.** It also counts a statement at a refused level that changes no row, which adoption would let through.
- **Old data.** The rejoin takes the higher of the two sites' bookmarks, and old tombstones pass through its comparison unharmed.
- **The narrowed path.** Another role's overload takes its whole schema off the path, so an owner's function that names something there without its schema would then fail. At REPEATABLE READ it is enough that the committing role may create there. An overload that commits between the look and the statement's parsing still runs as the owner, and so does one that a second role makes behind the first's snapshot.
- **Extensions' tables.** They are now named. One doubt is left: `pg_dump` omits such a table's triggers, and the rows that its extension does not mark. After a restore it may have the rows of a fresh installation, and the look for an emptied table tries only its oldest hundred.

## Not tried

- Any restore, failover or upgrade, and any run of `adopt` but a plain one.
- A harness that is no superuser, row security, and a table that a superuser owns. By reading, an overload would get the harness's own rights on such a table.
- Overloaded operators, and a schema's owner who swaps the twins' table during a commit.
- Django and the library. Commits went through the SQL gateway.
