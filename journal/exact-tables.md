# Keeping an adopted table exactly

## The problem

A trial of 0.3.0 on a stock Wagtail site found eight ways for the sites' tables to differ while a switch said that nothing was
lost. They had one cause. `adopt` checked a table once, and everything after it assumed that the table stayed as it was. But its
owner can migrate it, disable its triggers or set its sequences at any time, and PostgreSQL changes a value to fit a column without a word.

So each assumption is now checked where it is relied on. `tests/adoption/test_exactness.py` has the cases.

| Assumption | Checked | By |
| --- | --- | --- |
| A placed value is the one that was sent | At each placing | Reading it back |
| The triggers saw every change | At each commit, and at a switch | `before_commit`, `unwatched` |
| A sequence has this site's parity, and is above every used number | At each commit that touched it, every 2 s, and before a switch | `mend_sequences` |
| Both sites have the same tables, all adopted and all fit to be | At `adopt`, `check`, `audit` and a switch | `protocol/layouts.py` |

## Reading back

| Option | Verdict |
| --- | --- |
| Compare the schemas, and place nothing while they differ | A standby cannot see the writer's schema in an emergency. And one widened column would stop every row, not just those that do not fit. |
| Compare with `=` in the column's type | `json` and `point` have none. It also misses a loss in the cast itself, as from `float8` to `float4` or from `timestamp` to `date`. |
| Compare the texts | 7.5 in `numeric(12,4)` is `7.5000`, and `7.50` in the narrower column. Every row would be a misfit in the middle of the manual's own migration. |
| **Compare the texts, less trailing zeros** | Chosen. The pattern runs only on rows whose texts differ. |

A row that fails joins the other misfits. The rest came free: it is retried, blocks a switch, is reported as dangling, and `adopt` passes
over it, which is what keeps the rounded value from being copied back. A change of type that only rewords a value, as from `date` to `timestamp`,
also makes misfits until `adopt` has run. We accept that, since it errs on the safe side.

Not done: noticing that a standby's column was narrowed and then widened again. A changed `relfilenode` would show it, but so would `VACUUM FULL`, and
every rewriting migration would then refuse a switch until `adopt`.

## Disabled triggers

An event trigger could refuse `DISABLE TRIGGER` itself, but `pg_restore --disable-triggers` would then fail in the middle. So the commit is refused. It
finds the tables that it has written in its own locks, which no trigger is needed for. `ENABLE TRIGGER` leaves our triggers as "origin", not
"always". That is a free and lasting record that somebody turned them off, so a switch waits for `adopt`, which compares the rows and resets it.

## Sequences

An identity column takes no default of ours, so parity cannot be enforced as a number is drawn. Refusing a commit whose `currval` has the wrong
parity fails too: `loaddata`'s own `setval` sets `currval`. So a sequence is mended. A glance (the parity, and whether any of the next 16 numbers has a head)
decides whether to pay for a scan of the heads, which include tombstones, so a deleted row's number stays taken.

The old code had two more faults. It did nothing when `is_called` was false, since `pg_sequence_last_value` is then null. And it stored the parity
in the database, so a clone of the other site's kept the wrong one.

**What failed:** we first also restored `INCREMENT BY 2` at commit. That takes a lock that conflicts with `nextval`, and two editors deadlocked during
the first `adopt` in the existing test. A commit now alters only a sequence that it has locked already. The auditor does the rest, with a lock timeout below the deadlock timeout.

## Comparing at a switch

The nodes' files need not have `[adopt]`, and in the lab they do not. So `adopt` stores its patterns in both databases.

Check constraints are left out of the comparison. A dump and a restore change their text, so equal tables would look different, and a row that breaks one shows as a misfit anyway.

**Two wrong guesses.** Refusing a switch for a flaw at either site trapped a writer that had taken over before its first copy, since the way out is to switch
back. And reading the other site's database across the link made `stall rows` refuse every switch. Its scribe now describes its own tables.
