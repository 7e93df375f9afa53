# A check of the operator's tools

An independent check of commit d5351850. It was cut short: it only reran the existing scripts of five fixed bugs, once each, on real labs. It tried no new variant and ran no control. It found nothing.

| Bug | Trigger | Result |
| --- | --- | --- |
| K198 | A new deployment's auditors start late. | A write was taken within 40 s. |
| K199 | An upgrade from 0.3.0 (ed9a5ba) in an emergency | A transaction committed. The old release ran from its own source, on today's dependencies. A first try had not been given that release, and could tell nothing. |
| K200 | A rebuilt site and a new witness | A delete got 204, 10 s after every machine was started. |
| K210 | A failover's scribe and controller restart. | Writes opened within 45 s. |
| K211 | A job has children. | After the switch, the old site did 0 steps of work in 3 s, and the new one 27. |

## Not checked

- K214, K215 and K217, the console in a browser, and give-ups.
- Commit a20c2902, whose diff was read but not run.
- The commands and the API beyond those scripts, and hooks.
- Backup and restore with migrations, and rebuilding a site under load and switching back to it.
- Upgrades by the changelog's steps, from any release.

## Leads, from reading alone

- a20c2902 takes the owner's check out of `note_drafted_tables`. Can a role with no grant on any adopted table now make a failover withhold them all, by making a table that a pattern in `adopt.tables` matches?
- The warden's `_Tripwires.lay` searches the machine's processes every half second, inside the loop that watches the deadline. On a starved machine with many processes, does that delay the kill until the other site's job has started?
