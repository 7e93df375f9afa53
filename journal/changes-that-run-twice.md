# Schema changes that run twice

This describes 0.5.0. [A conversion is now refused](no-conversions.md). The notes remain for dropped and renamed columns, and for that release's data.

## The problem

The harness copies rows and never definitions. So a database can hold rows that have been through a schema change which it has not run: as the standby, as the new writer after a failover,
or after a restore. When it runs the change, `ALTER ... USING price * 100` converts those rows again, and no trigger fires. Something must say which rows have been converted already.

## What was tried

| Option | Result |
| --- | --- |
| `adopt` infers a restored writer from the shapes at which the two sites were last compared | Three rounds of holes. It undid a reversal, reverted rows written since the restore, and saw neither a change that keeps the shape nor one that `adopt` had not taken in. The writer served and committed wrong values until `adopt`. Removed. |
| A Django migration's note says where its last transaction began | Right for an atomic migration. One that is not atomic commits its rewrite earlier. Kept, and joined with the notes below. |
| Each `adopt` of a change raises the generation of adoptions | Not built. It says nothing of a change that was restored away before its `adopt`, nor of which rows followed it. |
| An event trigger on `table_rewrite` | Not built. It is outside the harness's schemas, and would have to survive `pg_restore --clean` from dumps of every age. |
| Each change leaves a note that travels with the rows | Chosen. |

## The notes

The guard already learns at each commit whether a table has changed since it was compared. The first transaction that writes to such a table now carries a note with the version from which rows are
in the new form. The writer's auditors write it too, and so does `adopt`, since no transaction may follow. A column that is only added converts nothing, and gets no note. A database has *forgotten* a change if the note came from elsewhere, is later than its last comparison, and is no later than its restore.

Such a database serves and commits nothing of the tables. That removes the cases that could not be decided: a row written in the old form beside refilled ones, and an edit of a row that was converted twice.
`adopt` then has one rule: a row whose head follows the note is as its head says, and any other is as the table has it.

We first meant to serve reads until the change was run again. But a change that `adopt` had not taken in leaves the earlier rows unconverted beside the later ones, so those reads are wrong too.

At first only transactions and `adopt` wrote notes. An independent check showed two faults. A conversion that no write had followed was unknown, so `adopt` took it back. And a backup from between a change and its first write was told to run the change again.
With the auditors' note, that backup knows the change as its own. Both remain possible within the two seconds that the note takes to be written and shared.

Where the standby has converted rows by a further change, neither the heads nor the writer's table has the right values. `adopt` and `adopt --remove` refuse, and a failover to the standby keeps that site's.

## What it does not decide

- A statement that converts rows by `UPDATE`, with no change of a definition, is an ordinary transaction. Nothing tells its second run from a new one that the application means, so no rule can undo it. Django's migrations have names, and so are covered.
- A change that is run again only after the `adopt` that ended the hold is likewise a new one.
- A new writer is not held, since `adopt` needs both sites, and a column that was renamed at the old one would keep the website down until that site returned. See [the bug](bugs/plain-sql-after-a-failover.md).
- If both sites are restored to before two conversions, and `adopt` took in neither, a row that was written between them misses the second.
