# An independent check of the clients' fixes

A model made this check on small labs, at 1ea94e25 and 615d4510. It compared them with 0.6.0.

## What ran

| Run | Commit | Result |
| --- | --- | --- |
| The 13 scripts of K118 to K126, K133 and K206, once each, on their own labs | 1ea94e25 | All hold. |
| 22 Django calls, in a request and in a job, at both sites | Both, and 0.6.0 | They differ in the standby's documented refusals, and as listed below. |
| SQL gateway and Django clients, through 4 database restarts, 2 cuts, 2 switches, 2 failovers and 2 rejoins | Once on each | Nothing was wrong in 4,456 inserts, 2,697 deletes of rows and 1,606 changes of files that were acknowledged. |
| 200 uploads, each racing a refused delete of its name | 1ea94e25 | All stayed. |
| Seven forms of a repeated `DELETE`, with the standby cut off | 1ea94e25 | Six wait for the readers. |
| 260 random pipelines, through the gateway and on plain PostgreSQL | 615d4510 | Answers and rows agree. A first run was void, since the checker named the wrong table. |

## Finds

Each showed in two runs or more, and passed without its trigger. [Known issues](../../docs/known-issues.md) and the changelog say what became of them.

1. **A delete that is rolled back can take effect (A15, W2).** After an incomplete failover, a view deletes a stranded file, and ends with 403. `Storage.delete` has already left a tombstone, so the rejoin makes the upload a conflict, and both sites answer 404. 0.6.0 restores it.
2. **A second database answers 503 for good,** if it has the same `ENGINE` and is on another server. `check_read` takes it for a deposed primary. 0.6.0 serves it.
3. **`DELETE; RESET ALL; INSERT` waits for no reader (B4, R3),** if the delete matched nothing. The standby served the row after the acknowledgement.
4. **At 615d4510, a commit voids the next holder's cache lock.** The holder's `get` gives None, so a release that checks its token does nothing, and the key stays taken. 0.6.0 hands the lock over.

An empty `QuerySet.delete` on a view that cannot be updated now raises in a job. Twenty deletes of absent files took 3.7 s in one request, and 0.1 s on 0.6.0.

## Leads that were not followed

- A Django connection that was opened to a replica is never checked, even if that node is promoted and then deposed.
- Under ASGI, a middleware that awaits a task which the view left running may hang, since the task's queries wait for the request's end.
- An application whose every save runs a `DELETE` can no longer save at a site that writes alone.
- Lorewiki, the HTTP guard and the S3 gateway got no new test.
