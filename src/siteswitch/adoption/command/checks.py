"""Which tables the configuration names, and whether they can be adopted."""

from functools import partial
from typing import NamedTuple

from siteswitch.adoption.command.job import Job, Refusal, patiently
from siteswitch.protocol.layouts import (
    Adopted,
    Table,
    differences,
    is_left_out,
    is_wanted,
    obstacles,
    sequence_obstacles,
)
from siteswitch.protocol.transactions import TABLE, table_of


class Chosen(NamedTuple):
    """By site, and then by name."""

    tables: dict[str, dict[str, Table]]
    sequences: dict[str, dict[str, int]]
    """The oids of those that no column owns."""


def _was_receiving(standby: Adopted) -> bool:
    """Its first copy has ended, or it has not and the other site is the source."""
    return standby.is_complete or (standby.enforced and not standby.whole)


async def chosen_tables(job: Job, *, both: bool, adding_keys: bool = False) -> Chosen:
    """Tables that were adopted before stay chosen."""
    site, patterns = job.site, job.site.config.adopt.patterns
    layouts = {
        name: await patiently(at.layout) for name, at in reversed(job.sites.items()) if both or name == site.name
    }
    for layout in layouts.values() if adding_keys else ():
        layout.tables = {name: table.but_for_added_key() for name, table in layout.tables.items()}
    ours, theirs = layouts[site.name], layouts[site.peer_name].adopted if site.peer_name in layouts else {}
    problems = [
        f"No table at {site.name} matches `{pattern}`. Correct `adopt.tables`."
        for pattern in site.config.adopt.tables
        if not ours.matching([pattern]) and not any(is_wanted(name, [pattern]) for name in ours.sequences)
    ]
    names = ours.matching(patterns)
    for kind, adopted in ours.adopted.items():
        if kind.startswith(TABLE):
            if (name := table_of(kind)) in ours.tables and ours.tables[name].oid == adopted.oid:
                names.add(name)
            elif adopted.oid is None and kind in theirs and _was_receiving(theirs[kind]) and not adopted.whole:
                if name in ours.tables:  # The writer was restored to before its adoption, and is to take it up again.
                    names.add(name)
                else:
                    problems.append(f"{site.name} has no table {name}. Run the application's migrations there.")
            elif adopted.oid is None and not adopted.whole:
                fix = f"Switch back to {site.peer_name}, or run `adopt --remove {name}`."
                problems.append(f"{site.name} writes, and has no copy of {name}. {fix}")
            else:
                problems.append(f"{name} was dropped, renamed or half removed. Run `adopt --remove {name}`.")
    for name in sorted(names):
        if is_left_out(name, patterns):
            problems.append(f"{name} is in `adopt.leave_out`. Take it out of there, or run `adopt --remove {name}`.")
        if (left := theirs.get(TABLE + name)) and left.oid is None and left.whole and TABLE + name not in ours.adopted:
            problems.append(f"{name} is half removed at {site.peer_name}. Run `adopt --remove {name}`.")
        problems += [*obstacles(ours.tables[name], names, ours.released), *differences(name, layouts)]
    counted = ours.sequences_for(names, patterns) if names else set()
    problems += sequence_obstacles(counted, layouts)
    if problems:
        raise Refusal(*problems)
    chosen = Chosen(
        {at: {name: layout.tables[name] for name in sorted(names)} for at, layout in layouts.items()},
        {at: {name: layout.sequences[name].oid for name in sorted(counted)} for at, layout in layouts.items()},
    )
    await _expect_rights(job, chosen)
    return chosen


async def _expect_rights(job: Job, chosen: Chosen) -> None:
    problems = []
    for at, tables in job.sites.items():
        oids = [*(table.oid for table in chosen.tables.get(at, {}).values()), *chosen.sequences.get(at, {}).values()]
        grants = await patiently(partial(tables.needed_grants, oids))
        problems += [f"At {at}, have a superuser run {grant}." for grant in grants]
    if problems:
        raise Refusal(*problems)
