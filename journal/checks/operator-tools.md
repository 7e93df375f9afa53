# A check of the operator's tools

An independent check on real labs. Each run was made once, with no control. Earlier releases ran from their own source, on today's dependencies.

## The find

At 4339271b, with adopted tables, an upgrade from each of 0.3.0, 0.4.0, 0.5.0 and 0.6.0 left transactions refused, and `adopt` exited 5. Commit 703028fd adds a type that the upgrade lacked. At 1495cf5b the upgrades from 0.3.0, 0.4.0 and 0.6.0 passed. That from 0.5.0 was not run again.

In three of the four failed upgrades, `check` exited 0. No fix for that was checked.

## What held

| Commit | What ran | Result |
| --- | --- | --- |
| d5351850 | The existing scripts of K198, K199, K200, K210 and K211 | All five held. |
| 4339271b | K214, in Chromium | The open Give up dialog warned of the site's return, and was disarmed. |
| 4339271b | K215 | The dialog, result, report and Overview each spoke of the loss. |
| 4339271b | K217, in part | The dead controller, the trailing space and the curly quote were handled. |
| 1495cf5b | From 0.6.0 and from 0.3.0: upgrade, add a column, restore the standby from a dump older than both, switch to it, wipe and rebuild the other site, and switch back | Three clients made 1,723 and 1,400 requests for 120 files. No file or adopted row's key was lost or wrong at either site. `audit` and `check` passed at each of three stages. |

## Not checked

Hooks, the API apart from its clients, commit a20c2902 (only read), K217's "Compare again" and Next, and the changelog's steps for grants, Patroni and HAProxy.

## Leads

- Overview said "A failover now would lose nothing" while the other site was fenced and not ready.
- By the code, since a20c2902 any role can mark a table as a draft. If `adopt.tables` matches it, can a role with no grant on the adopted tables make a failover withhold them all?
- By the code, the warden searches the machine's processes inside the loop that watches its deadline. Does that delay a job's kill on a starved machine?
