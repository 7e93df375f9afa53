# No fix in the harness: a blob store that answers from one stale copy

**Found by** [reading Garage's source](../assumptions.md).

**How it would show.** In Garage's `degraded` or `dangerous` mode, a node that was away says "no such key" of a stored file.

**What follows.** No wrong bytes are served, since rows decide what exists and name each body by its digest. A read answers 503. An auditor copies the file again, or lists it as dangling if the other site lacks it too. A removal can be skipped, which the later sweeps repeat. Only `--give-up-on` acts on such a line for good.

**Why it cannot be detected.** The mode is in Garage's own configuration file, and S3 has no call for it. Asking every endpoint does not help: each passes the question to whichever copy answers first. A trial write shows nothing while all the nodes are up.
