# A check of the last changes

An independent check ran commit bc301c21 on small labs, on a busy machine. For comparison it ran Django and `run` from 18272c12 against the same labs.

## Finds

The causes come from reading the code.

1. **Under gunicorn, an abandoned request with a large body still runs.** Puts of 150 KB to 1 MB, whose clients had given up in the queue, replaced a newer value in 6 of 6 tries. One of 30 KB did not. Nor did any in two runs that also had small abandoned requests, which presumably set off the shedding. The close waits behind what does not fit the receive buffer, so it is not seen before the request begins. Before 624b6c13, every size ran.
2. **A `DO` block after a raw `BEGIN` raises `ProgrammingError`** in Django's autocommit: 4 of 4 tries, and 0 of 4 on 18272c12. Since e42d4b9e the backend opens a transaction for it, though one is open.

## Documented costs that showed

- In one stall of 8 s, one client that gave up caused 503 for 7 of 10 patient writes, in both runs. With no such client, or on 18272c12, all succeeded.
- A block that commits drew from a sequence once more.
- A job that runs `status` exits 2 unless its token has a second name. With `token = "env:SITESWITCH_TOKEN"`, that very name is withheld.

## What held

- gunicorn's sync and threaded workers, TLS, a Unix socket, and gunicorn 23. With gevent or eventlet workers no request was answered, on either commit.
- Four switches with jobs, two with a frozen warden: the jobs never overlapped. A job's guard opened. Four calls of a hook got their own variable and no database password.
- Six switches, five beside a stalled web process: no marked read missed the first put.
- `report` with a shard passed by, dead or frozen: exit code 5, and all nine lines once the shards were back.
- One upgrade from 0.6.0 with an adopted table, under load: `check` named the old schema and then passed. None of 434 acknowledged puts was missing after a switch.

## The recorded check

Five runs on three shards recorded 72,697 requests, with 14,252 acknowledged writes and 68 unknown outcomes. The faults were three failovers, switches under lag, cuts, killed and frozen nodes, and all places killed at once. Neither checker raised an alarm.

The checkers are those of [the check before](six-fixes-and-spares.md), with no new easing. Their old excuses stand, chiefly for keys that were given up, are in conflict or fall under an incomplete report. The main one caught 586 of 586 planted faults.

## Leads left

- The early wait of 171a92f0 may begin before the opening is safe, and its timeout counts as success. A cut of over 3 s at that moment might spend it too soon. This was not tried.
- Not run: `ha` labs, and an upgrade that is forced into a deadlock.
