# The last known wrong answers

## The problem

Late in 0.7.0, the known issues still listed eight wrong answers, and a dozen lesser ones that lose something or say something untrue. For most, the journal held only a sentence that they were left. One had never been seen at all. Each has now been fixed, or an attempt has been built and has failed.

Each fix has a test. Those were seen to fail on the earlier code, except the ones for comments, `--observe`, the grant for twins and the controller that wakes late, which ran only with their fixes. The scripts of the failed attempts are in [last-wrong-answers/](last-wrong-answers/).

## Every row

| Known issue | Outcome |
| --- | --- |
| A site that goes on alone serves an older version. | Stays. [Two histories leave it the same disks](checks/what-is-not-promised.md#no-fix). |
| A late Django request, under another server or behind an unread body | Stays. [Plain Django does the same](checks/what-is-not-promised.md#as-without-siteswitch). |
| An extension's table after a restore from `pg_dump` | [Reproduced and fixed](bugs/restored-extension-served-its-first-rows.md). |
| A restore by `psql` that passes for a migration | [Fixed](#a-dump-is-no-migration). A superuser who turns the event triggers off is unseen for one round of the auditors. |
| A named `SET CONSTRAINTS` with no twin | [Fixed](#twins-are-made-with-their-constraints). |
| The cache's user is saved to the server's file. | [Fixed](#the-caches-user), but for a restart before any gateway has seen the save. |
| The application logs in to the cache as another user. | Stays. [Three attempts](cache-fences-itself.md#the-options) only shrank the gap, and `check` names the login. |
| A file's date goes back as a put races its repair. | [Fixed](#dates). |
| A restarted HAProxy forgets who has written. | Stays. [Two attempts failed](#the-restarted-balancer). |
| A failover applies a hung-up client's delete. | Stays. [The attempt starves busy keys](#the-hung-up-delete). |
| An armed failover loses more than its consent. | Stays, for [a window that no longer includes the hooks](#the-armed-failover). |
| A search finds only the last actor of a key that lost bodies. | [Fixed](#actors). |
| A replaced edit is a second conflict. | It had been fixed by c061d643, with no test. The repair's model finds no such history, and finds them once that line is undone. It is now a test. |
| Comments on an unlogged table's foreign keys are dropped. | Fixed. They are set again with the keys. |
| `--observe` misses a large `TRUNCATE` and a long key. | Fixed. Its test also found [that an empty key raised the wrong error](bugs/empty-key-raised-the-wrong-error.md). |
| `--observe` misses a migration that would be refused. | Stays. [The old values cannot be read](#observing-a-migration). |
| `status` advises undoing a new site, and a report calls a frozen database restored. | Both sentences are corrected. A renamed site differs in two places, and a new one in one. |
| `status` misadvises about refilled rows and a replica that is down. | By reading, both had been corrected already. |

Three faults that stop the work were fixed too.

| Known issue | Fix |
| --- | --- |
| A `before` hook of an armed failover leaves no writer. | [The hooks run after the opening](#the-armed-failover). |
| `upgrade --finish` misses an old `siteswitch run`. | A runner checks in with every controller already, and now says its level. |
| `place replace` misses a password that the writer lacks. | While a third site is listed, each process says which secrets it lacks. A machine has only those that it uses, so the rule is that whoever has the old site's needs the new site's. A wrong password is not found: only a login would show that. |

## A dump is no migration

`siteswitch.migration = on` excused any drop, so a role that had it by default could restore by `psql` unseen. Every dump opens with the same settings, and a session that has four of them is now no migration. `check_function_bodies` alone would not do, since migration tools set that. A tool that has run a dump as its baseline must reset it before it drops a rule, and the refusal says so.

With `event_triggers = off`, the auditors took a missing rule off the list. They now leave it there and stop the tables. To close the half second until their round, each read and commit would have to compare every table's rules. That was not built, since the guarantees exclude a superuser who turns triggers off.

## Twins are made with their constraints

An auditor made [each twin](twin-constraints.md) within a second. The test showed a worse symptom than the known one: until then a new deferrable trigger had no `queue_first` either, and a commit whose deferred work queued more was refused with 42501.

| Option | Verdict |
| --- | --- |
| Refuse a commit while a twin is missing. | A migration that adds a key and then fills rows could never commit. Not built. |
| Have the event trigger add the twin to the schema's table. | Its lock would stop every commit with deferred work until the migration ended. Not built. |
| **Have it make a table of the migration's own.** | Chosen. The auditors add the lasting twin as before. They drop the other after a day, since a transaction's mode belongs to the twin that it saw. |

Where the harness may not create a table, `adopt` now refuses and names the grant.

## The cache's user

The server counts each `CONFIG REWRITE` and `ACL SAVE`. When the count has moved, the gateway turns the fenced users off, repeats that command and turns them on, in one `MULTI`. It never saves unless somebody has. The count that it has seen is kept in a user that is never on, and not in a key: two deployments on one server would otherwise answer each other's saves for ever.

## Dates

A repair must be dated after what it replaces. If that lay ahead of the clock, it added a second by itself, which a racing put could not see. No rule of the put's own can mend that: the put must match a repair of the same head, and a repair must exceed a put. So the repair asks the scribe for that date, and the scribe already dates no intent before an open one of its key.

## Actors

A key that is not whole now has a finding for each older put that names an actor and lacks its body. Puts with no actor get none, since nothing could search for them, and a busy key would cost thousands of reads. A give-up may roll the key back to such a put, whose finding then ends as replaced and not as given up.

## The armed failover

The `before` hooks ran between the count and the opening, for up to 60 s. A hook could stop the old site for a failover that then did not open, and a store could lose data after the count.

| Option | Verdict |
| --- | --- |
| Stand again once the hooks have run. | It was the design, and missed a decline and a dead controller. It is removed. |
| Wait between the opening and the promotion. | Neither site would serve reads during the hooks. Not built. |
| **Wait between the promotion and the first write.** | Chosen. By then nothing can stop the failover. The scribe gives up waiting when the controller has been silent for 3 s. |

The event of such a hook still names the old site. A review found that a controller which froze and woke after a switch back would then have stopped the writer. It now checks that it owns the operation, and that the old site is still out.

A loss past the consent remains. With a consent of 0, the simulator erased one body just after the last of 1, 2 or 5 counts. Each time the failover opened and reported that key. A count after the opening could not decline: the model's `OPENED_BEFORE_THE_COUNT` fails.

## The restarted balancer

Each design ran once on HAProxy 2.6.12, as the standby's balancer. A client with no cookies wrote, and the balancer was killed and started.

| Design | That client reads from | A stranger reads from | Also |
| --- | --- | --- | --- |
| As shipped | The standby | The standby | |
| Mark everybody for a while after a start. | The writer, and then the standby again | The writer | With the writer down, every reader gets 503. The standby may trail for longer than any such time. |
| Lua appends each address to a file. | The writer | The standby | On a new machine it reads from the standby. With a file that blocks, as on a hung disk, two writes and a stranger's read got no answer in 3 s each. |

The file mends the plain restart. But it trades a stale read, which needs a restart between a write and its arrival at the standby, for an outage of the whole balancer. Neither is shipped. A second balancer among the `peers` is the remedy.

## The hung-up delete

The simulator held a delete on its way to the scribe until its client had hung up and put the key again, and then lost the site before the withdrawal. The failover deleted the later put.

A failover cannot tell that delete from an acknowledged one. So we made it conditional on a head that was read while its client still waited, and tried again if that failed. The later put was then kept. But it must wait for every open put of its key. These are simulated seconds for ten deletes each, at 80 ms:

| Puts a second | As it is | Conditional |
| --- | --- | --- |
| 2 | 0.18 | 0.18 |
| 20 | 0.18 | 0.47, and at most 1.52 |
| 60 | 0.18 | Six of ten had not ended in 30 s. |

Falling back to a plain delete after one failure would spare quiet keys. It was not built: a repair trusts a conditional tombstone for less, and that would change every delete over HTTP.

## Observing a migration

An `ALTER TABLE` is refused if it changes a value, which the heads show. An observed table has none. On PostgreSQL 15, the trigger at the command's start was told of no table, and the one before the rewrite read the old `numeric` 1.5 under the new type, as 25198607. The refusal, when it comes, changes nothing.
