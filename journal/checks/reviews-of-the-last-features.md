# The reviews of 0.7.0's last features

A checker who wrote none of them read each change from 4f7d6bae to ed8fcb29 that its author sent, before it landed. Each find in the first table was shown on the unchanged program, and is fixed.

| Change | What was found |
| --- | --- |
| Conditional puts in one round trip | A resend got 412, and its first try was then served. |
| Forwarded uploads | `at_risk_keys` was 0 after a restore had taken a forwarded body from the standby. Under `at_risk_seconds`, the resend of a put that had succeeded got 503. |
| Switches on sick machines | A switch was done while the new writer lacked files. |
| Armed failovers | If the link healed during a `before` hook, both sites ended down. |
| A new site | The guest copied only from the writer, so a body that the writer had lost unnoticed left with the old standby. |
| The search path of a table's code | Once another role could create in `public`, an index on an expression over `citext` silently differed at the standby. |
| Catching up a backlog | The watermark passed a garbled body that a copy had not replaced. |
| `init` from an inventory | It could make a new authority for a deployment that had one. |

These were only read: public files, `migrate`, the health hooks, the comparison of unstamped files, the typed states of lost writes, `rekey`, `upgrade --finish`, and adopted tables at a new site.
Three early commits on sick machines were [read later](where-the-features-meet.md).

## What remains

| Limit | How it is known |
| --- | --- |
| If another role is made the owner of a function or an operator in `public`, and an adopted table has a function with no search path of its own, the standby applies no table's rows. Only a `GRANT` is refused. `check` and `status` name it, and after `ALTER FUNCTION` the standby catches up whole. | Shown on a lab with a view, whose owner counted until 74287c83 |
| A single listed file that has vanished below a watermark is reported by the comparison that follows a failover, and not by its first report. | Shown in the simulation. The guarantees allow it. |
| A row that the writer has lost unnoticed is no finding at a guest, so its only copy could leave with the standby. Run `audit` before the trade, as the manual says. | Read |
| If both databases are restored to before a `rekey`, puts go bare until the next one. The manual says so. | Read |
| Where cells share a body store, a failed look in one restarts the drain's look in all. | Read |

## Changed tests and checkers

Every test and checker that lost a line was compared with its earlier form, except the simulation's drivers, such as `world`, `faults` and `operator`. These ask less than they did. The rest ask as much or more.

| File | What it no longer asks |
| --- | --- |
| judge/history.py | That a large put in a stall is listed, if it was a resend or came through Django or a gateway, since it may have been forwarded. The survey still catches a loss that is not listed. |
| judge/checks/status.py | That `status` names a broken site at all, since it may be retired. |
| simulation/clients.py | That an unanswered conditional put is not applied. They may be early now. |
| simulation/promises.py | After a site is replaced, a restore at any site excuses a distrust of rows. |
| The large run's steps | That a comparison ends under load, though only then does it count as timely. |
| tests/adoption/test_access.py | Anyone may call `take_round` and `truncations`. |
