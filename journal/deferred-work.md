# Running deferred triggers before the commit, in the commit's order

The guard must read a transaction's rows after its deferred triggers and before its COMMIT. Only SET CONSTRAINTS runs them early, and it also makes whatever they queue immediate ([K175](bugs/deferred-triggers-run-early.md)).

| Option | Verdict |
| --- | --- |
| Make one constraint immediate at a time, by name | Not built. It loses the queue's order, and a trigger's own events still run early. |
| Send the real COMMIT, and have a last trigger wait for the guard | Not built. It is exact, but the rows would have to leave the session as notices, in every driver. |
| A trigger of ours stands first in the queue, and defers everything again | Chosen. PostgreSQL picks a round's events before it runs any, so they still run, and new ones wait for the next round. |

To stand first it must be queued by a BEFORE trigger. The first idea was to use the one on adopted tables, and to run the rounds in every transaction that writes. That would have spread the bug to tables that are left out.
So each table with a deferrable trigger gets `siteswitch_deferred`, from `adopt` or from an auditor, and no other table pays.

Two differences remain. A new trigger has the old order until an auditor's next round, within about half a second. And work that a deferred trigger queues follows a `SET CONSTRAINTS` that names a constraint [only if the gateway or Django has seen it](bugs/named-constraints-forgotten.md).
We overlooked that a transaction can set itself READ ONLY after it has queued our triggers, [which write](bugs/read-only-after-a-deferred-trigger.md).
