# `ALTER TABLE` may change no adopted value

## The problem

`ALTER ... USING price * 100` changes every row and fires no row trigger. A site that already has converted rows, and then runs the same statement, converts them twice.
[Three rounds of notes](changes-that-run-twice.md) tried to work out afterwards which rows were which. Two holes stayed: [a new writer served such rows](bugs/plain-sql-after-a-failover.md) until `adopt`, and a restore within two seconds of a conversion left wrong values.
A second run and a new conversion look the same. One answer is right for both: refuse.

## How a conversion is recognised

| Option | Result |
| --- | --- |
| Refuse every rewrite for a type | Not built. It refuses `int` to `bigint`, the commonest migration of a growing site. |
| Look for `USING` in the statement's text | Not built. Django writes `USING` for a widening too, and a narrower `numeric` rounds without it. |
| Compare the table before and after | Impossible. At `ddl_command_start` nothing names the table, and at `table_rewrite` the catalog already has the new type. |
| Cast each head's text to the new type, and compare (the prototype) | By its code, `timestamp` to `date` passes, since the cast cuts off the same hours. So do a conversion just after `RENAME`, and one of the primary key. |
| **Compare with the heads in both directions** | Chosen. Each text must read as the other. A renamed column is compared with the head's values whose names the table lacks. If a key's type changes, every column is compared, and a row with no head is refused. |

Event triggers had been ruled out because they must survive `pg_restore --clean`. These read only the catalogs until a command has changed an adopted table, and go with the schema.
The same triggers refuse to give an adopted table a parent or a child.

## Our own advice had the same fault

The error says to add a column, fill it and drop the old one. We took that for safe, since the fill is an ordinary transaction. It was not, once the new column is renamed to the old name:
[rows written between the two sites' runs](bugs/rows-between-two-migrations.md) lost their value, or were converted twice. So the triggers also place such rows again.

## What it costs

The comparison runs while the table is locked. These are two runs at the writer, on 100,000 rows of about 130 bytes, at a load of 50 to 70 on 32 threads.

| Statement | Table that is not adopted | Adopted |
| --- | --- | --- |
| `int` to `bigint` | 0.17 s, 0.21 s | 1.5 s, 1.9 s |
| The same, of the primary key | 0.19 s, 0.22 s | 1.4 s, 1.7 s |
| `date` to `timestamp`, which changes every text | 0.17 s, 0.18 s | 5.3 s, 5.0 s |

A transaction that first updated 20,000 of those rows took 80 s, since `NOT EXISTS` searched its changes again for each row. With `EXCEPT` it takes 4.9 s.

- Some harmless statements are refused: `'007'` to `7`, a boolean to a number, or a column that was added with a default and retyped after another was dropped. The hint says to run `adopt` in between.
- A migration that passed on the writer's empty table can be refused at the standby, once rows have arrived. Run it there without `USING`.
- A superuser can turn event triggers off. `adopt` then still sees the rewrite, as before.

## What went, and what had to stay

Django's `migrate` no longer tracks rewrites: `note_rewritten`, `table_files` and three fields of a migration's note are gone.
The change notes, the hold of a restored writer and `adoption/rewrites.py` stay. A dropped or renamed column still needs the first two. A database or a backup of 0.5.0 can be in the middle of a conversion, or hold rows that were converted twice, and needs all three.
Their tests now turn the event triggers off to make that state.
