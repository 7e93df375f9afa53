"""Levels, by which two releases run side by side while an upgrade rolls.

A release speaks its own level and the one before, and offers both in the TLS greeting. It acts at the journal's level,
so until `upgrade --finish` it can be rolled back. That command makes two entries. The first has every process refuse
peers of the older level. Only once that is safe, and known to every reader, does the second raise the level.

So whatever an older release would misread must wait for `State.level`: a new call, a new value of an enumeration, a new
field of `State`, a new file format or a migration that removes anything. journal/rolling-upgrades.md has the details.
"""

LEVEL = 2
"""This release's. 0.7.0 has the first, and 0.7.1 the second."""
SPOKEN = tuple(range(LEVEL, max(LEVEL - 2, 0), -1))
"""The newest first."""
