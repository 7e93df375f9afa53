# The shipped balancers hid a hang-up, forgot who had written, and passed `/%6detrics`

**How it showed.** Three faults, each in `haproxy.cfg` and in `haproxy-cells.cfg` (K219, K224, K226).

- A `DELETE` waited in a busy gunicorn's queue, and its client gave up. It ran later, and removed a save that had been acknowledged since. The middleware looks for a closed socket, but HAProxy keeps the server's open unless it has `option abortonclose`.
- A reload emptied the stick table, so a client with no cookies read from a standby that lacked its write.
- HAProxy's `path` is not decoded, and the application's is.

**The fix.** Both files have `option abortonclose`, a local peer that hands the table to the next process, and a rule on the decoded path. They also drop the header `SCRIPT_NAME`, by which gunicorn would make `/x/metrics` into `/metrics`.

**What was tried.** An abstract socket for the peer would need no port. But the next process cannot bind it while the last one lives, and HAProxy 2.6.12 then crashed in `pause_listener`. The test then still failed, and the first guess was that an entry with no data is not sent. Six runs showed otherwise: a first process hands on nothing at an age of 1 s, and all at 6 s and 11 s, with data or without. For 5 s it waits to be taught itself.

**What is left.** A restart, unlike a reload, forgets the addresses unless `peers` lists another balancer.

**Tests.** `tests/deploy/test_haproxy_callers.py`.
