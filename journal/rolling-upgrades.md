# Rolling upgrades

**The problem.** Every release so far has stopped the site, since [releases did not mix](releases-do-not-mix.md). That choice kept every rule from having two forms for good.

| Option | Verdict |
| --- | --- |
| Each rule asks which release made a write. | The forms pile up, as they did for 0.3.0. |
| Each connection settles on the features that both ends have. | An entry outlives its connection, and is read by processes that were never asked. |
| **One level, in the journal.** A release speaks its own and the one before, and acts at the journal's. | Chosen. At most two forms exist, and the next release deletes the older. |

The TLS greeting offers `siteswitch/4` for level 1, and `siteswitch/4.N` for later ones. `upgrade --finish` makes two entries. With the first, `least_level`, every process stops answering and believing older peers.
The second, `level`, comes once that is safe and every reader has heard of it. In one entry, an old spare scribe could take over from keepers that had not heard, and drop the new fields from the state.

## For the next release

- Raise `LEVEL` in `protocol/levels.py`.
- Decoders ignore trailing fields of records and calls. They refuse unknown calls and unknown values of an enumeration, and drop unknown fields of `State`. So write those only when `State.level` has reached yours.
- The first new auditor replaces the SQL functions, so they must go on serving the older release. A migration that removes anything waits for the level, and so does a new format of a keeper's file.

## What was tried

The drill `rolling-upgrade` uses a copy of the package with `LEVEL` raised. Under load it upgrades half of the nodes, switches, rolls them back, switches again, upgrades all, finishes and switches.
No write failed in its one run, and finishing took 0.7 s. A keeper that was then rolled back was shut out.

That build differs in nothing but its level, so the drill shows the mechanism, and not that any two real releases agree. `siteswitch run` takes leases but does not say its level, so `--finish` does not see an old one. It is shut out, and stops its job.
