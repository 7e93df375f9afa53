# A job at the writer alone

**The problem.** A switch left no job worker alive at either site: the old site's died of refused writes, and nothing started the new site's. The fence protects the stores, but not what else a job does, such as sending mail.

## Keeping the two apart

| Option | Verdict |
| --- | --- |
| Hooks that start and stop a service | They cannot reach a site that is cut off. |
| Follow `guard.writable()`, and have the new site wait a lease's length | It costs every planned switch 3 s, and rests on a number that the keepers choose. |
| **Hold a read lease, and confirm a move only once the job has ended** | Chosen. The new site waits for the keepers to clear the opening, exactly as a delete does, so it needs no new argument and no change to a keeper. |

A guard's lease would not do as it is. It confirms whatever it has heard, and leaves a will that frees the keepers the moment that its process dies, while the job may live on. The runner uses `KeeperLink` alone, so it also takes no lease through a relay. Each runner thus costs the keepers what one relay does, and hundreds of them have not been measured.

A job belongs to the operation that made its site the writer, and not to the site. A runner that sleeps through a move there and back must still end its job before it confirms.

Without the wait for the keepers, three of the four failovers in tests/simulation/test_jobs.py overlap. With the wait, but confirming at once, one does.

## The warden

A runner that is frozen cannot kill anything, so a second small process holds the deadline. `PR_SET_PDEATHSIG` alone covers only a runner that dies, and only the job's first process. A process group misses cron's children, which start sessions of their own. The warden is a subreaper, so it finds them all. Nothing helps if the whole machine is suspended: the job and its warden wake together.

## Stopping gently

Runners check in with the controllers of *both* sites. The controller that runs a switch then knows the old site's jobs without a call, and a switch with no jobs sends nothing more than before. Its order to stop lapses 3 s after it falls silent.

Jobs first stopped before the drain, as in Wikimedia's runbook, since the drain would otherwise be 30 s old at the fence. That [took a website down](bugs/switch-stopped-the-website-for-its-drain.md) for the whole drain. They now stop once it has converged, and the scribe goes on with its rounds while they do.
