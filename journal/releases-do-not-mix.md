# Releases do not run side by side

**The problem.** Three known issues came from old and new processes running together. An application of 0.3.0 journaled rows without their values, two releases' Django caches missed each other's evictions,
and a bucket that an old release gave back could serve deleted files. The write path was also about to change: an old guard would acknowledge a put before its outcome was safe, which the new repair takes as impossible.

| Option | Verdict |
| --- | --- |
| Keep rolling upgrades, and have each new rule ask which release made a write | Every rule gets a second form. The forms for 0.3.0 already lay in about ten modules. |
| Refuse only old guards | Old scribes and auditors would still decide outcomes by the old rules. |
| **Raise the wire's version** | Chosen. An old process reaches no new keeper, so it has no lease and can record no intent. |

**What went.** The copy of every finding in the first shard, the journal's `old_controllers`, the auditors' sum of marks for an old scribe, the optional fields of orders, and the allowance for unlike schemas in `check --rolling`.

**What stayed.** Whatever reads old data. A controller that was forgotten still reaches the databases, so the SQL that stops it from dropping stranded writes stayed too.

**The cost.** [One run](figures/upgrade-time.py) upgraded an idle `ha` lab with 20,000 pages from 0.5.0, at a load average of 33. It took 6.3 s from SIGTERM until a put, and a read at each web process, succeeded.
The migration indexes two hours of idempotency keys, of which that lab had none. At the peak rate there could be 14 million, and that has not been timed.

**A wrong guess.** We expected an old process to answer only 503. At the standby it still redirects writes with 307, by the last state that it heard. That is a refusal too.
