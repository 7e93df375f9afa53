# Putting back the checks that 0.6.0 eased

An independent review named ten places where a check had become easier, and four checks that could not fail. A second one read the changes below, and found none weaker.

| Check | Now |
| --- | --- |
| The judge had no rule that carried puts survive. | `judge/checks/carried.py` fails a complete report that lists one. Only a restore or an incomplete report after the put excuses it. The first form excused a whole run, which was the simulator's hole again. |
| No drill failed over at the defaults. | `lagging-defaults` does, in CI. It stops the load before the failover, so no edit can hide a lost put, and at least 50 carried ones must be read back. |
| In the simulator, any restore excused its shard's later puts. | Only one that came after the put does. |
| Any later void excused a put in doubt. | Only the void at which it was lost does. That it had no outcome is still not checked. |
| An overtaken first try could be answered with any version from the other site. | That version must have the same key and data. Two deletes of a key are not told apart. |
| No ambush followed a refusal. | One does, on dice of its own. |
| An unfinished comparison skipped the planted losses, and nobody edited while caches filled. | The first is inconclusive. Edits go on while they fill after the rejoin. |
| `famished-content` excused every promise. | It excuses only its scenario. |
| The simulator let a page be served while its lost file was a conflict. | The page is now unavailable. |
| Carried drills accepted any inconclusive scenario. | Only six named premises, each a loss that carrying prevents, may go unmet. |
| No drill rebooted a keeper, or restarted a frozen replica, under load. | `power-cuts` and `restarted-replica` do. [Their runs](long-checks-of-0.6.1.md) are few. |
| The marks of seeds 60820 and 60937 accepted any offence. | Their bug is fixed, and they must pass. |

Still eased:

- Most folders of tests run only with bare puts and no early repair. A test that is marked `defaults` has both.
