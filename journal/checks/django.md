# An independent check of Django and the gateways

A model made this check on 0.6.0. It found five faults, which are fixed. Its scripts are in [a patch](../unfinished/django-scripts.patch).
On one `ha` lab with TLS, through a takeover, a switch and a failover, the gateways lost none of 1,247 writes and undid none of 622 deletes.
Of 600 hang-ups under ASGI, each request was whole or absent.

Leads that were not followed: `cursor.copy` in autocommit was refused once as bypassing the guard. Django answers 500, not 503, when its database has become a replica.
By reading, a delete that matches nothing skips its wait at `--migrations`.

- [Raw SQL that began with SET was unseen.](../bugs/sql-after-set-is-unseen.md)
- [An eviction spared what `add` had stored.](../bugs/eviction-spared-an-added-entry.md)
- [A rollback miscounted a cached number.](../bugs/rollback-miscounts-a-cached-number.md)
- [A hang-up during a middleware was ignored.](../bugs/hang-up-in-a-middleware-commits.md)
- [A task died with its view.](../bugs/task-dies-with-its-view.md)
