# What a deployment made from the manual ran into

Someone who followed only the manual met the faults below. Each had more than one possible cure.

## One missing image made the image library answer 503

The storage's `url` raises while its file is missing, which is how a Django page keeps the fifth promise. A library of images calls
`url` for each, so one missing file closed the very screen on which an editor could replace it.

| Option | Verdict |
| --- | --- |
| `url` never raises, and only the file answers 503 | It gives up the promise: the page is served at 200 with its picture broken. |
| 503 only if all of a page's files are missing | A page with two files breaks the promise, and the missing image's own form stays closed. |
| Tell a listing from a page by its queries | Both read a list of rows that name files. |
| Exempt signed-in editors | They would see public pages that readers cannot, and the rule would be hard to explain. |
| **Exempt the admin's URLs, and views marked `lists_files`** | Chosen. Public pages keep the promise by default. |

In an exempt view the error is also an `OSError`, for which Wagtail shows its placeholder. Such a request can cache nothing, or the
placeholder would outlive the repair.

## A migration of both schema and data could not run at the standby

The manual said to fake data migrations there. The common kind adds a nullable column, fills it, and makes it NOT NULL, so it can be neither
faked nor run.

- Skipping the data steps fails at NOT NULL: the writer's rows arrived before the column, so it is empty. It also skips steps that define things.
- Running them and keeping the result applies `price * 100` twice, since the writer's result has arrived, and makes other random values.
- **Chosen:** run the step, then put every row that it touched, and every row that did not fit before, as the writer's revisions say.
  A step that fails, as an insert does when its row has arrived, is rolled back to a savepoint. SQL that defines something is never passed over.

The transaction takes the lock on arrivals first. An arrival holds that lock while it waits for the table, so the other order deadlocks.
The backend asks the guard whether it is the standby, not the fence: the writer's fence is closed too during a switch that then aborts.
One risk remains. A migration that is run only at the standby changes no rows anywhere.

## A write in autocommit was refused if it began with a comment

A pattern decided which statements need the guard, and no pattern can see into `SELECT f()`. Wrapping every statement in a transaction would break
`VACUUM` and slow every read. So the pattern skips comments, and a statement that the database still refuses is sent once more, through the guard.

## An ordinary user's `pg_dump` failed

It locks and reads every schema. Granting ours to everyone would give away every row's revisions and the sealing key. Making the tables members of an
extension would hide them from the superuser's backup too. So `adopt` granted reading to an owner who could already read all the adopted tables. That gave away the same to the application,
and was taken out: see [the bug](bugs/k67-pg-dump.md).

## What a report's line says of its write

The journal had only elapsed time, which skips outages. The scribe now stamps each intent with its wall clock, for 5 bytes; no decision reads it.
An intent cannot say whether it creates or changes, since that is known only at the commit. So the report asks whether the key has a live revision below
the write, in one query for each page of lines.

## Redirects to a dead writer

A scribe makes entries even when idle, and every guard hears of them with its lease. A valid lease with no new entry for 3.5 s means that two places have
not heard from the writer, so the standby answers 503. It costs no call, and a planned switch never waits for it.

## Left as they are

- **The standby serves no tables while it applies a huge delete.** Tables that the transaction did not touch could be served. But a lease carries only
  the first key of each transaction, and `expect_read` is not told which tables its caller will read. It needs both changes, and a new proof of rule 14.
- **A worker that marks no end to its jobs gets only cache misses after a delete.** Nothing tells a value that was made from the old read from one that was not.
  Taking a new token at the next query would cache a deleted row that the worker still held.
