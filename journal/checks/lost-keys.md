# An independent check of lost keys

It checked 21cd47db on labs at default settings, and the fixes again at 50823b75. It also reviewed what 494d908f to 99872bda, and 0fa5f2ed, changed in existing tests.

## The review

Four changes were weaker than the rule for lost keys called for. They were revised by 50823b75.

- The judge excused any unacknowledged `maybe_lost` conflict after an incomplete failover, even that of a refused or a bare put.
- A test of adopted tables expected part of a transaction, and a later write whose foreign key had been set to null.
- A safeguard's test removed two safeguards at once. Its script had no offence without the one that it was named for.
- The test of a late parcel gave the site up before it looked at the key.

Neither the judge nor the simulator's checker was given the rule that a lost key is unavailable.

## Finds

| Find | At 21cd47db | At 50823b75, one run each |
| --- | --- | --- |
| A rejoin applied a missed delete without the transactions before it. A cascade removed rows that nobody had deleted, half of a transfer was applied, and a trigger ran twice. | 2 of 2. Neither release 0.6.0 nor a complete failover did so. | Fixed |
| After an incomplete failover, a create-only put with a new idempotency key took a lost file's name. | 2 of 2, and 0 of 2 after a complete one | Fixed |
| Both sites serve a row whose missed delete the rejoin cannot apply. | 2 of 2 | Open. It shows if a later row refers to it, if its trigger inserts a row with a new id, or if its key was inserted again and the whole replay is refused. |

Three smaller things were not checked again. A page is served while the edit of a file that it lists is lost (2 of 2).
A lost put whose resend has succeeded ends as `given_up` (3 of 3). A delete that names the older version of a lost key gets 204 from Lorewiki and 503 from S3 (once).

## What held

- Reads, copies and listings of lost keys answered 503 at Lorewiki and S3 in 2 runs, one with the cache paused. `status` had counted 17 keys at risk, and each report listed 17.
- The guard and the HTTP guard withheld lost keys that they had read before, in 1 run.
- Django replaced 28 files as the writer died, in 3 runs with different lags. No read was wrong, and every file could then be replaced or deleted.
- Two places died under 20 clients, in 3 runs: with a give-up, a rejoin, and the rejoin of a wiped site. After 915 acknowledged puts no key read older than its last, and none of 370 refused puts was read.
- Both scripts of K129 held.

## Not tried

Damaged parcel files, thin links, a rebuilt site's conflicts, the report's search, doubted rows and a dead shard (K140, K141, K147 to K150).
No run left an acknowledged put with only its parcel and no outcome.
