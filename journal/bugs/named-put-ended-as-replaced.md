# A named put that was given up ended as replaced

**Found by** [a second reading](../checks/second-reading-of-0.7.0.md), in the simulator.

**How it showed.** A named put and the next both lost their bodies, and a third was lost. A give-up rolled the key back past all three, but the first one's finding said that a later write had replaced it. A named put beneath a whole one could also be listed as dangling.

**Cause.** The report looked only at named puts beneath the newest committed one. The second put then had no finding, and a repair takes a head above a key's findings as whole.

**Fix.** The report looks at every put of such a key from its first named one, and lists those above the last that is whole.

**Cost.** The window keeps each replaced put that has a body, and not only the named ones. That was not measured. Its passes already bound the versions that it holds.

**Test.** `test_a_named_put_counts_as_replaced_only_by_a_whole_one` in tests/simulation/test_lost_keys.py.
