# Watching definitions

Eight known issues of 0.6.1 had one cause: the harness learned of a change to a table's definition afterwards, and guessed
what it had been. Each had waited because its fix needs a new event trigger, and so an upgrade by a superuser. 0.7.0 asks for
that once. The upgrade tries to make the triggers, and if it may not, its error and `check` name the step.

The options below that are not marked as built were reasoned about, and not run.

## Code commits under a lock

The harness [confines](confining.md) a statement only if the catalog shows that it could reach the owner's code. An owner
could [add code between that look and the plan](bugs/definitions-that-race-a-plan.md).

| Option | Outcome |
| --- | --- |
| Look again after the statement | The code has run by then, and can drop its own definition. |
| A stronger lock on the table | Commits would wait for each other and for autovacuum, and no lock covers a domain or a cast. |
| Confine every statement | Each commit would make a schema and a function. |
| One advisory lock, which the command takes and the statement tries to share | Built as a prototype, and it passed the test. But two migrations would wait for each other, and after 3 s the auditors would end one for holding a lock of the harness's. Any user could also take it. |
| **A table that is only locked** | Chosen. Commands take `SHARE` and statements `ROW EXCLUSIVE`. Those conflict with each other, and neither with itself. |

A statement never waits: if it cannot get the lock, it runs confined. A command waits for the statements that are running.
`CREATE INDEX CONCURRENTLY` commits its index before it ends, so it takes the lock as it starts. We first thought that needless,
since rows use such an index only after it has waited for the table's writers. But the executor evaluates an index's constants as
it opens it, ready or not, and an independent check had an owner's function run as the harness at the first try. That check also
made a child table inside `CREATE SCHEMA`, for which no trigger had fired.

## Rules are listed as they are made

A restore drops a constraint with the statement that a migration sends. 0.6.1 told them apart by who was connected, and so
[erred in both directions](bugs/restore-undoes-a-constraint.md). It also [served a restore that could not add a foreign key](bugs/restore-that-ends-with-errors.md).

Now the event triggers list each adopted table's rules in the transaction that makes them, so a dump has the list that matches
its tables. Only a migration takes a rule off the list, and no table is served while a listed rule is missing.

| Question | Options | Choice |
| --- | --- | --- |
| Which command dropped the rule? | Compare the list with the catalog after each command; or `sql_drop`. | `sql_drop`. After a failed restore the comparison would blame every command, or let any migration excuse the missing key. |
| When is the list compared? | At each read and commit; or only once the watch has been broken. | The second. A restore makes the event triggers anew, so one row says whether they are the ones that last saw the list whole. |
| What is a migration? | Only a connection that says so; or also what no dump sends. | The second. An unchanged application migrates on its ordinary connections, so the gateway's and Django's count. So does dropping a column, and `DROP INDEX CONCURRENTLY`, whose refusal would come when the index is already dead. |
| What of `pg_restore`? | Refuse its drops too; or let it go on and keep the list. | The second. A refusal would make the runbook's restore of a dump from before `adopt` fail halfway. Its name now only chooses between two safe outcomes. |

A dump's script that is sent through the gateway is known by `check_function_bodies = false`, with which every dump begins. A
migration tool that sets the same must say that it is one. `DROP TABLE` stays allowed, since a dropped or remade table was
already refused.

## Columns have a lineage

[A revision knows its columns by name](bugs/columns-that-trade-names.md). A lineage says which column each name means: the name
that it had at the last `adopt`, or was added under.

| Option | Outcome |
| --- | --- |
| Derive it from the columns' numbers | A restore renumbers them, and the sites' numbers differ. |
| **Keep it by name, in the event trigger** | Chosen. It comes back with a dump. |
| Translate each row as it is placed | No outage. But a note that came late or was lost would put values in the wrong columns unseen, at the writer too. |
| **Serve nothing while the lineages clash** | Chosen. A wrong belief then costs only time. |

The site that lags serves again as soon as it has run the same statements. A standby that goes first is right until it places a
row from before the writer's run. It notes that, serves nothing until `adopt`, and is no copy of the writer's at a failover.

We first meant `adopt` to refuse whenever the lineages differ. But Django's `migrate` knows its second run by a note, and two
tests show a supported use: migrate, `adopt`, switch, migrate. So a trade is excused if such a note names the table.

A column that is dropped and added under the same name keeps its origin. Otherwise a standby that had lost a column by mistake
could never be adopted again without dropping the writer's. We first left it at that, and an independent check showed a new
writer serving the dropped values beside new ones. So a column that the *writer* drops and adds is noted as reborn, and a site
that has never dropped it lags.

The same check found that an enum's labels can trade too, and so can a composite's fields, which its text knows by place. Those
are refused until `adopt` has run. A lineage would have let them through, but would need notes and a second placing for every
table that uses the type, for a migration that is easily split in two.

## Generated values

PostgreSQL takes no value for a generated column, so [each site computes its own](bugs/replaced-generating-function.md).
Replacing the column's function is now refused, unless that changes nothing. An inner function can still differ, since the
catalog does not always know of it. A row whose digest differs then stops the site's tables, where it used to be only named.

`adopt` does not mend such a row by computing it again at the writer, since that would change a committed value unasked. It
names the row and the statement that does.
