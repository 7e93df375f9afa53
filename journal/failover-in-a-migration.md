# A failover in the middle of a migration

Through the gateway a migration runs at the standby, then at the writer, and `adopt` ends it. A failover before that left values that no writer had committed, and `adopt` spread them ([K164](bugs/adopt-undoes-a-migration.md), [K165](bugs/failover-keeps-drafts.md)).

| Option | Verdict |
| --- | --- |
| Translate each head through the standby's history of renames | Not built. If the writer ran only the first steps, its application would read cents as dollars, and nothing says how far it got. |
| Serve nothing after any failover in a migration | Not built. Adding a column is the usual migration, and its true rows can be known. |
| Empty the tables that the migration made | Not built. A rebuilt table holds this site's only copy of its rows. |
| Record what the migration did, and decide for each table | Chosen. |

The table `drafted` has that record. The journal says which tables the old writer had changed.

| The migration has | The failover |
| --- | --- |
| Added a column | Gives it its initial value in each row whose head lacks it. |
| Dropped a column; or renamed one, in a table that the writer had not changed | Marks the rows as lacking it, so adding it back fills it. |
| Renamed a column, used a name again, or added a computed default, in a table that the writer had changed | Takes the table for an unfinished first copy. |
| Made a table, which has rows, or while the writer had changed any | The same. |

A site with an unfinished copy commits nothing and `adopt` refuses to copy from it, so a switch back loses nothing. The price is that the tables are unavailable until the old site returns or is given up.
Definitions that are changed at the standby without `--migrations` are not recorded.
