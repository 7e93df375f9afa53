# An independent check of Django and the gateways

A model made this check on 0.6.0. It found five faults, and none is fixed. Its scripts are in [a patch](unfinished/django-scripts.patch).
On one `ha` lab with TLS, through a takeover, a switch and a failover, the gateways lost none of 1,247 writes and undid none of 622 deletes.
Of 600 hang-ups under ASGI, each request was whole or absent.

Leads that were not followed: `cursor.copy` in autocommit was refused once as bypassing the guard. Django answers 500, not 503, when its database has become a replica.
By reading, `cache.set(timeout=0)` is not repeated at the commit, and a delete that matches nothing skips its wait at `--migrations`.

## django-asgi-background-task-dies

- Promise: docs/django.md: ASGI works the same way; tasks left running act at once after the commit
- What happens: An async view starts asyncio.create_task and answers 200. The task's later ORM call raises RuntimeError('CurrentThreadExecutor already quit or is broken'), so its write is never made.
- Cause (from reading): django/hooks.py:26 and the sync-only middleware run the view under async_to_sync, whose executor the task inherits. Any sync-only middleware probably does the same in plain Django (not tried).
- Shown 2 of 2 times, on separate small labs, with no fault. Control (passes): without GuardMiddleware the task writes its row.
- The script needs t_clients/ beside it; the ASGI ones need uvicorn.

## django-asgi-hangup-still-commits

- Promise: docs/django.md: if the client hangs up before the commit begins, the whole request is undone
- What happens: A hang-up while a sync middleware runs, even before the view starts, is ignored and the request commits. It commits whole, so the manual's wording may be all that needs a fix.
- Cause (from reading): django/middleware.py:79 learns of a hang-up only if an async child task is there to be cancelled.
- Shown 2 of 2 times, on separate small labs, with no fault. Control (passes): a hang-up during the view undoes it.
- The script needs t_clients/ beside it; the ASGI ones need uvicorn.

## django-eviction-spares-added-entry

- Promise: docs/django.md: delete and clear are repeated at the commit
- What happens: A view edits a row and calls cache.delete. Before it commits, a reader fills the key by get and add. The old text is still served after the edit's 200.
- Cause (from reading): _evict (django/cache.py:297) takes whatever add made for a lock, on purpose. The manual does not say so.
- Shown 2 of 2 times, on separate small labs, with no fault. Control (passes): a reader that uses set.
- The script needs t_clients/ beside it; the ASGI ones need uvicorn.

## django-rollback-miscounts-cached-number

- Promise: A16, W2
- What happens: Row and cache hold 10. A view writes and calls cache.decr; another request sets the key from the row (10); the view rolls back. The cache now gives 11. Others also read the uncommitted 9 meanwhile (seen once, in t_clients/explore.py).
- Cause (from reading): _end_count (django/cache.py:328) takes the delta back from whichever entry has the key by then.
- Shown 2 of 2 times, on separate small labs, with no fault. Control (passes): with no set in between, 10.
- The script needs t_clients/ beside it; the ASGI ones need uvicorn.

## django-sql-after-set-is-unseen

- Promise: A16, B4, A14
- What happens: Raw SQL like "SET LOCAL statement_timeout='5s'; SELECT ..." counts as reading no table, so the cache goes on serving a deleted row. "SET LOCAL ...; DELETE ..." counts as no write, so a view that then catches a database error answers 200 with its delete rolled back.
- Cause (from reading): is_control (django/sources.py:83) looks at the first word only. django/postgresql/base.py:156 skips read_sql, and django/postgresql/base.py:167 skips look_for_writes, while statusmessage is the first statement's.
- Shown 2 of 2 times, on separate small labs, with no fault. Control (passes): two execute calls give an empty result, and 500.
- The script needs t_clients/ beside it; the ASGI ones need uvicorn.
