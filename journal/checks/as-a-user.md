# A check as a new user and an operator

A model that wrote none of the code followed the manual from a fresh clone, at commits from `9e704783` to `33476bb7`. Each result is of one run on a busy machine, so the times are rough.
It found no lost write and no wrong read. It found one wrong figure, and a balancer that undid its own hold. It then wrote the fixes below itself.

## What held

| Followed or tried | Result |
| --- | --- |
| The README's install and lab commands | Each worked as written. |
| The demo, outside the checkout, from a wheel and from a `git+file` URL | Both exited 0, after 95 and 85 s. |
| The runbook, on three cells: a planned move, failback, an emergency, the old site's return, a lost site, its rebuilding, a lost witness and its replacement | Each command exited 0. |
| The operator's commands, with their options and JSON fields; the lab's commands, by their help | No name was missing. Exit codes 0 and 2 to 5 were seen. |
| About 45 bad arguments and files | Each bad one got a refusal and no traceback, but for the cases under "Left". A configuration, a token and an authority with a byte order mark and CRLF all worked. |
| `run`, with two workers at each site. One ignored SIGTERM and had a detached child. | The sites never overlapped at 24 checkpoints. The shortest gap between them was 1.4 s. |
| Hooks | They ran in their order, one for 65 s. A rehearsal failed for a broken `before`, `pause`, `resume` or `after` hook. |
| `status` and the console in Chromium | With one of three shards frozen, they named it, showed the others as ready, and advised a failover. On `ha` they named each of four frozen nodes. |
| The gateway's page, with the example wiki on stock Django, django-storages and HAProxy | Adoption, a `migrate` at both sites, two switches, a failover and a rejoin worked. All 88 acknowledged saves, each with a file, were whole at both sites. PHP's PDO and `psql` worked too. |
| 23 calls of django-storages, with files of 23 MiB, streams, gzip, listings and both kinds of presigned URL | Each was answered rightly. A public ACL, an unsigned URL and a name of 302 bytes were refused, as documented. |
| Actors, through Lorewiki and the SQL gateway | Each line named its own, and none leaked into a connection's next transaction. Markup and formulas stayed text. No keeper's file or log held one in clear. |

The faults under `run` were switches in a row, an abort, a frozen `run`, a killed `run`, a killed warden, a killed controller, cuts both ways and one way, a frozen site, a frozen witness, and going on alone.

## What was fixed

| Fault | Test |
| --- | --- |
| [One overtaken write undid the hold](../bugs/overtaken-write-undid-the-hold.md) at HAProxy. | test_haproxy_hold |
| [The reported pause left out part of a hold](../bugs/pause-left-out-part-of-a-hold.md), and a rehearsal passed with too long a one. | test_pause_hooks |
| With a `pause` hook, the command printed each later step as taking 0.00 s, and never showed the hook. | test_client |
| The fence and the opening showed the drain's last backlog as still to go. | test_true_progress |
| A repair that ended nothing showed no count. A long actor squeezed the report's keys to four letters a line. | test_console |
| `order = 1.5` got "Expected a number". | test_config |
| The manual promised half a second of redirects after a switch with no hold. Two runs had 2.3 s. | |
| A known issue said that `status` gives no way out for a rebooted keeper. It does. | |

## Left

- If `run` and its warden are killed together, the job's own children go on. The shipped unit has systemd end them, which was not tried. The manual now says so.
- An abort or a failover waits for a running `pause` hook before requests are released. Behind a hook of 15 s they waited 15 s.
- Two fixes in `status` mislead. Rows that are only being refilled get "Start it", and a shard whose replica is down is told to turn on `synchronous_mode`.
- A second after a site was killed, a failover's dry run said that it was still taking writes.
- `check --offline` accepts a hook that can never run, and a hook's URL with no scheme. `--max-pause-s 61` is taken as 60.
- Behind the gateway's HAProxy sample, five editors had 14 to 22 saves fail in each switch, and none beforehand. With `fall 1 rise 1` it was 6 and 7.
  The sample keeps the defaults, since one late check would then drop the only server.

## Which faults of the console have a test in a browser

| Fault | Test |
| --- | --- |
| A frozen database: no remedy, no healthy shard, every lag unknown | test_console at 40 cells, and test_console_on_lab on one. None runs on `ha`. |
| A switch is offered that would abort. | test_console_on_lab, through the command. test_console shows that a refusal turns the button off. |
| "Repair 50 of 50" | test_console, added by this check. The count itself is in test_true_progress. |
| Estimates on a stalled link; a button that turns off under a lag; "Give up" first; "Some writes fail"; a loss in green; no sign of loading | One each in test_console, before a scripted controller |
| A giving up's dry run does not mention the rejoin. | Only test_true_progress, with no browser |

test_runbook follows the planned move with a rehearsal and a real job worker.

## Not checked

It did not follow the runbook's restores from backups or its added keepers, nor the install under systemd. Of the known issues with no test, it ran only the one that it removed.
It read the journal's pages for two more, and did not reproduce any of the others.
