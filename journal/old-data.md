# Doubting what earlier releases wrote

## The problem

Three fixes of 0.6.0 and 0.6.1 each added a mark to stored data, and each took the lack of its mark for proof. Older data has no marks, so each bug lived on in it.

| Mark | Without it |
| --- | --- |
| A row says that its transaction had freed its key. | A rejoin takes a deleted row for an edited one, and goes on serving it. |
| A row carries the digests of its generated values. | The sites can compute different values, and nothing compares them until `adopt` happens to run. |
| The tombstone of a give-up has data. | 0.5.0 could strip that. Another upload then takes a name that a row still has. |

## The options

**Rewrite the old data at the upgrade.** This was the first plan, since it would leave no special case in the code. It was not built. Two of the three marks cannot be computed: no record says whether a key was freed, and only the writer knows its generated values. A revision also has a checksum and a copy at the other site, which may be down during the upgrade.

**Doubt all data that lacks a mark.** An edit has no mark either, so every missed edit would be withheld for good.

**Record once how far the old data goes.** This is the choice. The upgrade of each database stores its highest version, and notes that generated values are yet to be compared.

- A missed row up to that version counts as following a delete, unless its values are those that the site serves. Its transaction is replayed if it fits. Otherwise the row is withheld, and its conflict keeps the missed values.
- A tombstone up to that version keeps its name taken if the key has a `given_up` finding.
- A table with a stored generated column refuses a switch until `adopt` has ended once.

A database that is refilled takes the version from the other site's.

## What it costs

The line is drawn at 0.7.0 and not at 0.6.1, because a database does not record when it passed through 0.6.1. So a plain edit that 0.6.1 wrote, and that a failover missed, can be withheld too. That takes a rejoin which is still due at the upgrade. A Django save whose name has a tombstone asks one more query.

## The test

tests/adoption/test_old_data.py has 0.5.0 give a file up and commit a transaction that its standby misses. The tombstone is stripped by hand.
