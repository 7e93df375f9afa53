# Running the application's code as its owner

A table's owner could have its functions run as the harness (K153). PostgreSQL's apply worker changes to the owner in C. SQL has no such call.

| Option | Outcome |
| --- | --- |
| `SET ROLE` | The code can `RESET ROLE`. Not built. |
| Refuse tables with the application's functions | That refuses ordinary schemas. Not built. |
| A lasting SECURITY DEFINER function for each owner | The owner can alter it. Not built. |
| Such a function in a schema that is never committed | Built first. But a plain `SET search_path` in the code outlasts it, and so do cursors and prepared statements. |
| **The same, called while a materialized view is filled** | Chosen. PostgreSQL restricts that operation, and restores the settings. |
| **The same, in a block that is rolled back** | Chosen for reads in an application's session, since it makes no files. |

We first thought that only placing ran code. Planning a plain SELECT does too, if an index or a statistics object has a constant call.
The test found one more such read in Python, before the schema is installed. It uses COPY now.

A restricted operation cannot queue a deferred trigger. So `--keep stranded` makes all constraints immediate. If its rows do
not pass one by one, it writes each while the others are in place.

Only tables that can reach code pay. The catalog is read under a lock on the table, but `CREATE STATISTICS`, `CREATE INDEX`
and `ALTER DOMAIN` need none that conflicts with a read's. So those [commit under a lock of their own](definitions.md#code-commits-under-a-lock).

## Settings

A check or a generated column may depend on the session's settings (K172, K173).

| Option | Outcome |
| --- | --- |
| Carry the committing session's settings | An UPDATE keeps a generated value from an earlier session, and a first copy has no session. Not built. |
| Put generated values in the image | Every stored revision would differ from its row, and PostgreSQL takes no value for such a column. Not built. |
| **Try likely settings at the writer, and carry those that reproduce the row** | Chosen. A row that none reproduce is refused. |

A check that calls the application's function is not tried, since it may answer otherwise once the row is there.
An independent check of the first form found six schemas that it broke. Three work now, and `adopt` refuses the three whose owner lacks a right.
