"""Whether restarts would bring the running processes to one configuration, or would stop the site."""

import re
from collections.abc import Iterable

from siteswitch.protocol.cases import Problem

CONFIGURATION = "configuration"
"""The `where` of the problems with what the processes have loaded."""
SITES, SHARDS, SHARD_ORDER = "the sites' names", "the number of shards", "the order of the shards"
UNLOADABLE = "it no longer loads"

RESTART = "Give every machine the same file, and restart the processes one at a time."
READDRESS = "Correct that address, and restart them."
_FIXED = (SITES, SHARDS, SHARD_ORDER, "slices")
"""The stores record these, and refuse a process that has loaded anything else."""


def quoted(keys: Iterable[str]) -> str:
    return ", ".join(f"`{key}`" for key in keys)


def fix_for(changes: str) -> str:
    """`changes` are `quoted` keys. A restart loads the whole file, so one harmful change rules out the others too."""
    if changes == UNLOADABLE:
        return "Correct that file first, with `check --offline` on its machine. No process can start with it."
    keys = re.findall("`([^`]+)`", changes)
    fixed = [key for key in keys if key in _FIXED]
    if fixed == [SITES] and sum(bool(re.fullmatch(r"places\.[^.]+", key)) for key in keys) == 1:  # None is renamed.
        return "Give every machine one file, with each site that has a seat. Its processes read it within seconds."
    if fixed:
        return f"Undo the change to {quoted(fixed)}. The stores record that, so a process that loads it serves nothing."
    return RESTART


def pending(problems: Iterable[Problem]) -> list[Problem]:
    """Those that going on with the restarts would not end."""
    found = list(problems)
    passing = [each for each in found if each.where == CONFIGURATION and each.fix in (RESTART, READDRESS)]
    return [each for each in found if each not in passing]


def without_harmful_advice(problems: Iterable[Problem]) -> list[Problem]:
    """While any change must be undone, no restart is advised."""
    found = list(problems)
    left = pending(found)
    return left if any(each.where == CONFIGURATION for each in left) else found
