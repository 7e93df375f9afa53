# `install FOLDER` made an image that could not start (K336)

**Found by** an independent check of the operator's first days.

**How it showed.** The first line of `/opt/siteswitch/bin/siteswitch` named an interpreter under the folder in which the image was built.

**Cause.** pip writes the environment's whole path into each command.

**Fix.** `install` takes the folder's name out of them again. It now also stops HAProxy on a machine that no longer runs a balancer. That fault was found by reading, and its fix has not run under a live systemd.

**Cost.** None.

**Test.** `test_it_installs_serves_and_switches` in `tests/packaging/test_from_inventory.py`, which starts each unit by the interpreter that its command names.
