"""The application's tables at each site, and whether the harness can keep them exactly.

`adopt` refuses for the same reasons as a switch, since a migration can change a table at any time after it is adopted.
"""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from itertools import permutations

from msgspec import Struct, field
from msgspec.structs import replace

from siteswitch.protocol.transactions import TABLE, table_of

ADDED_KEY = "siteswitch_id"
"""The column that `adopt --add-keys` makes."""
_KEYLESS = "has no primary key"
_NEWER_KEYWORD = re.compile(r'"(json(?:_exists|_query|_scalar|_serialize|_table|_value)?|merge_action)"')
"""PostgreSQL 17 and later print these names in quotes."""
_DOMAINS_NOT_NULL = re.compile(r"(?<! IS) NOT NULL(?= |$)")
"""They also list this among a domain's constraints. `Table.bounds` has it in a form that all versions share."""


def is_left_out(name: str, patterns: Collection[str]) -> bool:
    """A pattern that begins with `!` leaves a table out, unless a narrower one names it, as `shop_*` beside `!*`."""
    taking = [one for one in patterns if fnmatchcase(name, one)]
    leaving = [one[1:] for one in patterns if one.startswith("!") and fnmatchcase(name, one[1:])]
    return any(not any(fnmatchcase(one, out) and not fnmatchcase(out, one) for one in taking) for out in leaving)


def is_wanted(name: str, patterns: Collection[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns) and not is_left_out(name, patterns)


class Table(Struct, frozen=True):
    name: str
    oid: int
    shape: list[str]
    """Its columns and keys, in the words of 0.4.0. During an upgrade, that release's controllers compare it."""
    parents: list[str]
    cascades: list[str]
    """The tables whose rows change with its own, by a foreign key's action."""
    problems: list[str]
    definition: list[str] = []
    """All that decides which values it holds and accepts."""
    draws_on: list[int] = []
    """The sequences in its defaults that no column owns."""
    is_unlogged: bool = False
    """The table, or a sequence that it owns."""
    bounds: list[str] | None = None
    """Of its sequences and domains. Releases up to 0.7.0 give none."""

    def comparable(self, *, with_bounds: bool) -> set[str]:
        """Its definition, as every version of PostgreSQL would word it."""
        parts = {_DOMAINS_NOT_NULL.sub("", _NEWER_KEYWORD.sub(r"\1", part)) for part in self.definition}
        return parts.union(self.bounds or ()) if with_bounds else parts

    @property
    def is_keyless(self) -> bool:
        return any(problem.startswith(_KEYLESS) for problem in self.problems)

    def but_for_added_key(self) -> "Table":
        """The same whether or not `ADDED_KEY` has been added yet."""
        problems = [problem for problem in self.problems if not problem.startswith(_KEYLESS)]
        definition = [part for part in self.definition if ADDED_KEY not in part]
        bounds = self.bounds and [part for part in self.bounds if ADDED_KEY not in part]
        return replace(self, problems=problems, definition=definition, bounds=bounds)


class Counter(Struct, frozen=True):
    """A sequence that no column owns."""

    oid: int
    problem: str
    is_kept: bool
    bounds: str = ""
    """Its type, and its least and greatest numbers. Releases up to 0.7.0 give none."""


class Adopted(Struct, frozen=True):
    kind: str
    oid: int | None
    enforced: bool
    whole: bool
    copied: bool = False

    @property
    def is_complete(self) -> bool:
        """Its heads have every row."""
        return self.enforced and self.whole and self.copied


class Role(Struct, frozen=True):
    rights: list[str]
    """Its attributes and memberships."""
    reaches_tables: bool
    """It has a right on an adopted table, or on a view or function that may lead to one."""
    writes: bool
    """A grant lets it change an adopted table, and it is no superuser."""
    barred: str
    """Why it cannot log in, if the catalog shows that."""


class Layout(Struct):
    tables: dict[str, Table]
    adopted: dict[str, Adopted]
    flaw: str
    """What keeps the rows from being a true copy, if anything."""
    unfilled: bool
    """Some table has yet to get its rows, so none is served or changed here."""
    patterns: list[str] = field(default_factory=list)
    released: set[str] = field(default_factory=set)
    unwatched: set[str] = field(default_factory=set)
    changed: set[str] = field(default_factory=set)
    """The tables whose values or rules may have changed since `adopt` compared them."""
    uncopied: list[str] = field(default_factory=list)
    """Materialized views, foreign tables, sequences that are not kept, and `pg_largeobject`."""
    unprotected: list[str] = field(default_factory=list)
    """Those, and the tables that are not adopted."""
    roles: dict[str, Role] = field(default_factory=dict)
    """Releases up to 0.6.0 list none."""
    uncompared: list[str] = field(default_factory=list)
    """The tables with generated columns that `adopt` has not compared since the upgrade. See `old_data`."""
    sequences: dict[str, Counter] = field(default_factory=dict)

    @property
    def protected(self) -> set[str]:
        return {table_of(kind) for kind, one in self.adopted.items() if one.enforced and kind.startswith(TABLE)}

    @property
    def kept_sequences(self) -> set[str]:
        return {name for name, one in self.sequences.items() if one.is_kept}

    def lacks_key(self, name: str) -> bool:
        return name in self.tables and self.tables[name].is_keyless

    def matching(self, patterns: Collection[str]) -> set[str]:
        return {name for name in self.tables if is_wanted(name, patterns)}

    def sequences_for(self, tables: Collection[str], patterns: Collection[str]) -> set[str]:
        """Those that the patterns name, that the tables draw on, or that are kept already and not left out."""
        drawn = {oid for name in tables if name in self.tables for oid in self.tables[name].draws_on}
        return {
            name
            for name, one in self.sequences.items()
            if one.oid in drawn or is_wanted(name, patterns) or (one.is_kept and not is_left_out(name, patterns))
        }

    def forgotten(self, patterns: Collection[str]) -> set[str]:
        """The tables that were meant to be adopted, and are not, by these patterns or those of the last `adopt`.

        One that was let go counts for as long as it is named, since a migration may be about to put it back.
        """
        return {name for name in self.tables if self.is_meant(name, patterns)} - self.protected

    def is_meant(self, name: str, patterns: Collection[str]) -> bool:
        return is_wanted(name, patterns) or (is_wanted(name, self.patterns) and not is_left_out(name, patterns))

    def moved(self) -> list[str]:
        """The adopted tables that were dropped, renamed or made anew."""
        oids = {table_of(kind): one.oid for kind, one in self.adopted.items() if one.oid}
        return sorted(name for name, oid in oids.items() if name not in self.tables or self.tables[name].oid != oid)


def obstacles(table: Table, chosen: Collection[str], released: Collection[str]) -> Iterator[str]:
    """Why the table cannot be kept exactly, along with the other chosen ones."""
    yield from (f"{table.name} {problem}" for problem in table.problems)
    for parent in sorted(set(table.parents).difference(chosen)):
        yield f"{table.name} refers to {parent}, which would not be copied. Add it to `adopt.tables`."
    for child in sorted(set(table.cascades).difference(chosen, released)):
        yield (
            f"A change to {table.name} cascades to {child}, whose rows would stay as they are at the other site. "
            "Add it to `adopt.tables`."
        )


def differences(name: str, layouts: Mapping[str, Layout]) -> Iterator[str]:
    tables = {site: layout.tables[name] for site, layout in layouts.items() if name in layout.tables}
    with_bounds = all(table.bounds is not None for table in tables.values())
    shapes = {site: table.comparable(with_bounds=with_bounds) for site, table in tables.items()}
    for site in layouts.keys() - shapes.keys():
        yield f"{site} has no table {name}. Run the application's migrations there."
    shared = set.intersection(*shapes.values()) if shapes else set()
    if only := [
        f"only {site} has {', '.join(sorted(shape - shared))}" for site, shape in shapes.items() if shape - shared
    ]:
        yield f"{name} differs between the sites: {'; '.join(only)}. Run the same migrations at both."


def sequence_obstacles(names: Collection[str], layouts: Mapping[str, Layout]) -> Iterator[str]:
    for name in sorted(names):
        for site, layout in layouts.items():
            if not (one := layout.sequences.get(name)):
                yield f"{site} has no sequence {name}. Run the application's migrations there."
            elif one.problem:
                yield f"At {site}, the sequence {name} {one.problem}"
        bounds = {site: one.bounds for site, at in layouts.items() if (one := at.sequences.get(name)) and one.bounds}
        if len(set(bounds.values())) > 1:
            each = ", and ".join(f"{own} at {site}" for site, own in bounds.items())
            yield f"The sequence {name} is {each}. Run the same migrations at both."


def _role_differences(layouts: Mapping[str, Layout], leaving: str) -> Iterator[str]:
    """Of the roles that can reach an adopted table at either site. One that `leaving` bars is no reason to stay."""
    for (site, here), (other, there) in permutations(layouts.items(), 2):
        for name, role in sorted(here.roles.items()):
            twin = there.roles.get(name, role)
            if not (there.roles and (role.reaches_tables or twin.reaches_tables)):
                continue
            if more := sorted(set(role.rights).difference(twin.rights)):
                yield f"The role {name} has {', '.join(more)} only at {site}. Give it the same rights at both sites."
            if other != leaving and not role.barred and (why := _barred(name, role, there.roles)):
                yield f"The role {name} cannot log in at {other}: {why}. Let it log in at both sites, or at neither."


def _barred(name: str, role: Role, there: Mapping[str, Role]) -> str:
    """A role that only one site has is that site's own. But if it writes, some role must take its place there."""
    if name in there:
        return there[name].barred
    replaced = any(one.writes and not one.barred and set(role.rights) <= set(one.rights) for one in there.values())
    return "it does not exist, and no other user has its rights" if role.writes and not replaced else ""


def left_behind(layouts: Collection[Layout], patterns: Collection[str]) -> Iterator[str]:
    """What the patterns ask for, and the harness cannot copy."""
    uncopied = ((layout, name) for layout in layouts for name in layout.uncopied if name not in layout.sequences)
    if names := {name for layout, name in uncopied if layout.is_meant(name, patterns)}:
        yield (
            f"Nothing copies {', '.join(sorted(names))}: materialized views, foreign tables and large objects stay "
            "behind. Put whatever each site keeps for itself in `adopt.leave_out`. Then run `adopt`."
        )


def _unkept(layouts: Mapping[str, Layout], protected: Collection[str], patterns: Collection[str]) -> Iterator[str]:
    """Of the sequences that no column owns."""
    names = {name for layout in layouts.values() for name in layout.sequences_for(protected, patterns)}
    for layout in layouts.values():
        names.update(name for name in layout.sequences if layout.is_meant(name, patterns))
    yield from sequence_obstacles(names, layouts)
    unkept = {name for at in layouts.values() for name in names & at.sequences.keys() if not at.sequences[name].is_kept}
    if unkept:
        yield f"Nothing protects the sequences {', '.join(sorted(unkept))} yet. Run `adopt`."


def _unnamed(layout: Layout, patterns: Collection[str]) -> Iterator[str]:
    """What a switch would leave behind, though the operator has neither asked for it nor left it out."""
    if names := [
        name
        for name in layout.unprotected
        if not (layout.is_meant(name, patterns) or is_left_out(name, patterns) or is_left_out(name, layout.patterns))
    ]:
        yield (
            f"A switch would leave {', '.join(names)} behind. Add each table to `adopt.tables`, and put whatever each "
            "site keeps for itself in `adopt.leave_out`. Then run `adopt`."
        )


def divergences(layouts: Mapping[str, Layout], patterns: Sequence[str], leaving: str = "") -> list[str]:
    """Each way in which the sites' tables differ or may come to, with its fix.

    With `leaving`, those that rule out a switch away from that site. What it lacks itself is no reason to stay there.
    """
    flaws = {site: layout.flaw for site, layout in layouts.items() if layout.flaw and site != leaving}
    found = [f"At {site}, {flaw}. Run `adopt`." for site, flaw in flaws.items()]
    if leaving and layouts[leaving].unfilled:
        return found
    protected = set().union(*(layout.protected for layout in layouts.values()))
    released = set().union(*(layout.released for layout in layouts.values()))
    found += [problem for name in sorted(protected) for problem in differences(name, layouts)]
    found += _role_differences(layouts, leaving) if protected else ()
    for site, layout in layouts.items():
        moved = layout.moved()
        found += [f"At {site}, {name} was dropped or renamed. Run `adopt --remove {name}`." for name in moved]
        unlogged = {name for name in layout.protected & layout.tables.keys() if layout.tables[name].is_unlogged}
        found += [
            f"At {site}, {name} has been made unlogged, or its sequence has, so a crash would empty it. Run `adopt`."
            for name in sorted(unlogged)
        ]
        found += [
            f"At {site}, the triggers on {name} have been disabled, so changes may have gone unseen. Run `adopt`."
            for name in sorted(layout.unwatched.difference(moved, unlogged))
        ]
        found += [
            f"At {site}, {name} has changed since it was compared with the other site's. Run `adopt`."
            for name in sorted(layout.changed.difference(moved, layout.unwatched))
        ]
        if names := ", ".join(layout.uncompared):
            found.append(f"The generated values of {names} have not been compared since the upgrade. Run `adopt`.")
        if not layout.flaw and (bare := protected.intersection(layout.tables) - layout.protected):
            found.append(f"At {site}, nothing protects {', '.join(sorted(bare))}. Run `adopt`.")
        for name in sorted(layout.protected & layout.tables.keys()):
            found += obstacles(layout.tables[name], protected, released)
    if bare := set().union(*(layout.forgotten(patterns) for layout in layouts.values())) - protected:
        found.append(f"Nothing protects {', '.join(sorted(bare))} yet. Run `adopt`, or correct `adopt.tables` first.")
    found += left_behind(layouts.values(), patterns)
    found += _unkept(layouts, protected, patterns) if protected else ()
    if leaving and protected:
        found += _unnamed(layouts[leaving], patterns)
    return list(dict.fromkeys(found))
