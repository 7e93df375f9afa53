# Where 0.7.0's last features meet

A checker who wrote none of them followed the manual at ed8fcb29, and then read the changes that only their authors had read. No loss and no wrong answer was found.

## By the manual

One small lab, once, on a machine with a load of about 90. A script made 20 writes a second of pages, files of 5 and 400 KB, and deletes. It followed a 307, and resent nothing else.

| Scene | Result |
| --- | --- |
| North is added, takes east's seat and then the writes. East is retired, stopped and taken out of the files. | None of 1,395 writes failed, and the slowest took 1.2 s. All 939 keys were right at west and north. |
| A failover is armed, and north loses its power. | No write was acknowledged for 4.3 s. The report was complete and empty. All 370 keys were right at west, and at north after its rejoin. |

## Finds

| Trigger | What happens | Control | State |
| --- | --- | --- | --- |
| `migrate` while a site is the guest | It ended well, and the guest was not ready again. The fixes that `status` gave changed nothing. `place replace` was rightly refused. | The guest was ready before. | `migrate` now refuses, and works once the old site is retired. Both were run on a lab. Other ways to migrate still do it. |
| The password of the guest's database is an `env:` variable that the running processes lack | `check` does not name it, and `place replace` is done. The writer cannot reach its standby's database, so `rekey` fails. | The first scene | Open, and in the manual |
| A trade under `at_risk_seconds = 0` | 13 of 31 large puts got 503, over 0.6 s in the simulator. The manual said that no write fails. | None fails with 5, or with no limit. | In the manual |
| A trade while two sites share a keyspace | `check` fails until `place remove`, and its first fix is wrong for that case. | It passes before and after. | In the manual |
| `status` just after a site is listed | It tells the operator to undo the change to the sites' names. | A second later it did not. | Open |

## What held

In the simulator:

- An armed failover fires and keeps a forwarded put while a third site is listed, filling, ready, seated or has replaced one that is retired. A guest's keeper is no evidence.
- After a `rekey` that the guest missed, a trade and the loss of the writer, a carried put is served.
- Forwarded puts outlive the writer at six instants of a trade, of a site and of a witness.
- The armed storm ran beside the trading of seats, with `at_risk_seconds` unset, 0 and 2. In 13 seeds, 19 armed failovers moved the writes and no rule was broken. No test has that mix.

`init --hosts` adds a third site and drops the first with the same authority and gateway key. Its files were not installed.

Only read: 5a3e3c75, 934858aa, afc1b435, 04045ef1, 742cc0a3 and 85f98f77, and `gateway.caches` and a hook's `health` beside a third site.
f6a2c756, 12ef296a, a40c427d, c300ca95 and ed8fcb29 were read, and ran only as far as the scenes above reach them.

## The armed storm's rule on evidence

[The correction](../armed-failover.md#wrong-guesses) is right. The evidence is what the keepers have heard when they promise, so the rule must count back from the seal, and leave out the last round trip.
The two seeds were not run again. To measure the rule, the keepers' count was made to run fast under a steady load, with `--after-s 3`:

| The keepers wait for | 3.0 s | 2.7 s | 2.5 s | 2.3 s | 2.0 s |
| --- | --- | --- | --- | --- | --- |
| The rule objects | no | no | no | yes | yes |

So it has a little over half a second of slack. It judges only a failover that moved the writes, so one that seals a healthy writer and then declines would pass. The scripts for harmless faults cover that.

## Changed tests

Of the tests and checkers that lost lines since 4f7d6bae and had no verdict, none is weaker. 8fd0e413 skips only a status that does not list the site, and so cannot call it ready.
