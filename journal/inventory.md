# One inventory for a whole deployment

**The problem.** An install on two sites of five machines and a witness was counted from the manual at about 130 commands and 16 files written by hand. The addresses were typed three times: for the
nodes, for HAProxy and for Prometheus. No command made a secret or a certificate, and the gateway had no unit.

**Now** it is one file and the stores' own secrets, four commands on the operator's machine, and one on each other machine. The stores are still set up by hand.

| Question | Options | Chosen |
| --- | --- | --- |
| What is an inventory? | A format of its own would need every store's keys described twice, and would fall behind each new setting. | It is the configuration, with machines in place of nodes. Whatever it does not know goes through the configuration's own checks, so mistakes are worded alike. |
| What is a node's name? | `east-keeper-0`, by position, changes when an earlier machine is taken out. A keeper would then start on an empty folder under another's name. | `MACHINE-keeper`. No edit of one machine renames a node on another. |
| Where do secrets live? | One file of variables is simpler, but then the witness holds every password, and no secret changes without a restart. | A file for each, copied only to the machines whose programs read it. A machine with only a balancer gets no certificate, since that would make it a node. |
| Where do the units and HAProxy's rules come from? | Templates inside the package would be a second copy of 300 lines of rules. Moving deploy/ would break its documented paths. | The package links to the files in deploy/, and the wheel holds copies. Only the lists of servers, the addresses and two counts are filled in. |
| What if the secrets' folder is lost? | A new run makes a new authority. Installing that on a live machine would cut it off from the rest. | Each machine remembers its name and its deployment, and `install` refuses any other. |
| Should `install` restart what changed? | It cannot know that the other machines' keepers are up. | It starts what is new and stops what is gone. Restarts follow the manual, with `check --rolling` between them. |
| Which package is installed? | A bare `siteswitch` would take whatever a registry has under that name. | The inventory must name it. Each set of packages gets its own environment, and a link is moved. |

## What was run

`tests/packaging/test_from_inventory.py` runs `install` for five machines into folders, with the real `systemd-sysusers`, `systemctl --root` and pip. It then starts each enabled unit's own command,
and gets a clean `check`, a write, a switch and a read through the guard. `haproxy -c` and `promtool check config` accept the three kinds of settings.

**Not run:** a live systemd, so neither `enable --now` nor the units' sandboxing; traffic through a generated HAProxy file; an adoption through the generated gateway, which only starts and passes `check`;
and the Containerfile, since no engine was at hand.
