"""The one verdict on whether a site can serve, behind `status`, `check`, the moves and the health endpoints.

Others look, and these functions say what the sightings mean. Whatever could not be looked at is a problem too, so
that silence never passes for health.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from siteswitch.protocol import quorum
from siteswitch.protocol.cases import Problem, Writes
from siteswitch.protocol.journal import State, Store
from siteswitch.protocol.messages.readiness import Process
from siteswitch.protocol.rollout import CONFIGURATION, READDRESS, RESTART, SITES, fix_for, quoted
from siteswitch.protocol.tips import Tips, decisive, in_doubt, remembering
from siteswitch.protocol.trust import RolledBack, Trust, Verified
from siteswitch.protocol.versions import Version

Use = Literal["read", "write"]
UNCHECKED = "It has not been checked"
NO_SCRIBE_S = 2.0

_NO_LEASE_S = 4.0
_EXPIRY_DAYS = 30
_NAMED = 3
_MOVED = "If it has a new address, restart the controllers first: the one that looked has the old. Otherwise start it."
_WITHOUT = {
    "keeper": "it cannot open an epoch",
    "scribe": "it cannot record writes",
    "controller": "it cannot run a move",
}
"""A site can take over without its auditors, since a scribe copies the last writes itself."""


@dataclass(frozen=True)
class Verdict:
    problems: list[Problem]
    """Why the site could not take every kind of write and read now. The gravest come first."""
    warnings: list[Problem]

    @property
    def ready(self) -> bool:
        return not self.problems

    @property
    def takes_writes(self) -> bool:
        return all(problem.severity != "outage" for problem in self.problems)


def verdict(found: Iterable[Problem], *, writer: bool) -> Verdict:
    """What would keep a site from taking over is only a warning at the one that writes already."""
    grave = ("outage", "degraded") if writer else ("outage", "degraded", "blocker")
    problems = list(found)
    return Verdict(
        [problem for severity in grave for problem in problems if problem.severity == severity],
        [problem for problem in problems if problem.severity not in grave],
    )


def writes_at(judged: Verdict, *, all_fail: bool) -> Writes:
    """For a writer that answers. A dead body store, or some of several shards, stops only the writes that need it."""
    return "down" if all_fail else "up" if judged.takes_writes else "partial"


def writes_afar(state: State, places: quorum.Places, tips: Tips) -> Writes | None:
    """For a writer that does not answer. It is down only if the keepers that are silent too could not serve it."""
    if any(tip.silent_s <= NO_SCRIBE_S for tip in tips.values()):
        return "unseen"
    unheard = {name for keepers in places.values() for name in keepers if name not in tips}
    return None if quorum.is_quorum(places, state.voters, unheard) else "down"


def failing(by_cell: Mapping[int, Sequence[Problem]], *, own: bool) -> list[Problem]:
    """Why a load balancer should avoid a process. A dead shard must fail only its own cell's processes, so one that
    has no cells of its `own` fails only when most cells do."""
    failed = [problems for problems in by_cell.values() if problems]
    if not own and 2 * len(failed) <= len(by_cell):
        return []
    return list({problem.where: problem for problems in failed for problem in problems}.values())


def sentences(problems: Iterable[Problem]) -> list[str]:
    return list(with_fixes(problems))


def with_fixes(problems: Iterable[Problem]) -> dict[str, str]:
    """Many that differ only in their numbers, as those of a site's shards may, become one. `check` lists each."""
    alike: dict[str, list[Problem]] = defaultdict(list)
    for problem in problems:
        alike[re.sub(r"[0-9]+", "", f"{problem.where}: {problem.problem}")].append(problem)
    lines: dict[str, str] = {}
    for first, *others in alike.values():
        if len(others) < _NAMED:
            lines |= {f"{problem.where}: {problem.problem}": problem.fix for problem in (first, *others)}
        else:
            named = f"{others[0].where}, {others[1].where} and {len(others) - 2:,} more"
            lines[f"{first.where}: {first.problem} The same goes for {named}."] = first.fix
    return lines


def summary(problems: Sequence[Problem]) -> str:
    more = f" `check` lists {len(problems) - _NAMED:,} more." if len(problems) > _NAMED else ""
    return " ".join(sentences(problems[:_NAMED])) + more


def unchecked(where: str, why: str) -> Problem:
    return Problem(where, f"{UNCHECKED}: {why}.", "Run `check`.", "degraded")


def of_nodes(
    site: str, roles: Mapping[str, str], silent: Mapping[str, str], moved: Collection[str] = ()
) -> Iterator[Problem]:
    """`roles` has each node of one place, and `silent` says why each node that does not answer does not. The file has
    new addresses for the `moved` roles, which the controller that asks has yet to load."""
    for role, consequence in _WITHOUT.items():
        names = [name for name in roles if roles[name] == role]
        dead = sum(name in silent for name in names)
        if site and dead and (2 * dead >= len(names) if role == "keeper" else dead == len(names)):
            count = f"No {role} at {site} answers" if dead == len(names) else f"Too few of {site}'s keepers answer"
            yield Problem(site, f"{count}, so {consequence}.", f"Start its {role}s.", "blocker")
    for name, role in roles.items():
        if name in silent:
            fix = _MOVED if role in moved else "Start it, or correct its address."
            yield Problem(name, f"The {role} is silent: {silent[name]}.", fix)


def of_keepers(names: Iterable[str], tips: Tips) -> Iterator[Problem]:
    for name in names:
        if (tip := tips.get(name)) and tip.health != "voting":
            yield Problem(name, "The keeper is catching up, and does not vote yet.", "Start its peers, and wait.")
        elif tip and tip.refilling:
            problem = "The keeper may lack carried puts that it had held, and is still fetching them."
            yield Problem(name, problem, "Start its peers, see that its disk has room, and wait.")
        if tip and tip.full:
            yield Problem(name, "The keeper's disk is full.", "Make room on it.")


def without_quorum(writer: str, places: quorum.Places, tips: Tips) -> tuple[str, str]:
    """The problem and its fix."""
    if quorum.holding(places, remembering(tips)) == [writer] and len(quorum.holding(places, tips)) == len(places) > 2:
        emptied = sorted(places.keys() - {writer})
        flags = " ".join(f"--confirm-down {place}" for place in emptied)
        return (
            f"It takes no writes, since the keepers of {' and '.join(emptied)} have all lost their disks.",
            f"Stop them, run `failover --to {writer} {flags} --accept-missed-deletes`, start them, and `rejoin`.",
        )
    if not (waiting := in_doubt(places, tips)):
        return "Fewer than two places answer, so it takes no writes.", "Start the keepers, or mend the links."
    keepers, silent = waiting
    return (
        f"It takes no writes, since {keepers} may have an old disk, which only {silent} could show.",
        f"Start its keepers, or make sure that it is stopped and run `failover --to {writer} --confirm-down {silent}`.",
    )


def of_journal(
    site: str, state: State | None, places: quorum.Places, tips: Tips, *, lists_spares: bool = False
) -> Iterator[Problem]:
    """`tips` are those of the keepers that have answered lately."""

    def outage(problem: str, fix: str) -> Problem:
        return Problem(site, problem, fix, "outage")

    if state is None or not tips:
        first = " Before the first start, list only two sites and at most one witness. Add the others afterwards."
        fix = "Start the keepers and the first writer's scribe." + first * lists_spares
        yield outage("No keeper answers with an epoch.", fix)
        return
    guest = state.seats.guest if state.seats.guest and state.seats.guest.name == site else None
    if not (guest or site in state.sites) or not state.sites.keys() <= places.keys():
        yield outage(f"The journal's sites are {' and '.join(sorted(state.sites))}.", fix_for(quoted([SITES])))
        return
    if not decisive(places, tips):
        yield outage(*without_quorum(site, places, tips))
    elif not quorum.is_quorum(places, state.voters, {name for name, tip in tips.items() if not tip.full}):
        full = ", ".join(name for name, tip in tips.items() if tip.full)
        yield outage(f"It refuses writes, for want of disk space at {full}.", "Make room there.")
    elif site == state.writer and min(tip.silent_s for tip in tips.values()) > NO_SCRIBE_S:
        yield outage("No scribe is in office, so it takes no writes.", "Start one of its scribes.")
    if site == state.writer and not state.promoted:
        yield outage("It has not finished taking over, so it takes no writes.", "Start its stores.")
    if site == state.writer and state.alone:
        yield Problem(site, "It writes alone, so it takes no deletes.", "Bring a second place back.", "degraded")
    if site == state.writer and state.retained_at:
        yield _retention(state)
    if guest and not state.filling:
        yield outage("It may hold writes that were voided or given up.", f"Run `place remove {site}`.")
    elif not guest and state.sites[site].standing != "member":
        yield outage(f"{site} has not rejoined since the last failover.", f"Run `rejoin --site {site}` first.")


def _retention(state: State) -> Problem:
    [(name, standing)] = [(name, site.standing) for name, site in state.sites.items() if name != state.writer]
    fix = {"member": "Run `reconcile`.", "abandoned": f"Let `reconcile --give-up-on {name}` finish, or run it again."}
    return Problem(
        "retention",
        "Nothing is erased until the last failover or give-up has been repaired, so the keepers' disks are filling.",
        fix.get(standing, f"Run `rejoin --site {name}`, or `reconcile --give-up-on {name}` if it is gone for good."),
    )


def of_fence(site: str, shard: int, state: State, epoch: int, writable: bool) -> str:
    """Why a database whose fence stands there takes no commit in the journal's epoch, if it takes none."""
    if epoch > state.epoch:
        return (
            f"it holds data of epoch {epoch}, but the journal is at epoch {state.epoch}, "
            'as when the keepers have lost their disks. See "Both sites from backups" in the runbook'
        )
    if site == state.writer and state.promoted and not state.is_promoted(shard):
        return "it was down during the failover, and has yet to be promoted"
    if site == state.writer and state.promoted and not (writable and epoch == state.epoch):
        return f"its fence has not been opened for epoch {state.epoch}"
    return ""


def of_trust(where: str, store: Store, trust: Trust, journal_start: Version) -> Iterator[Problem]:
    """Whether a store that answers also holds what it should."""
    severity: Literal["outage", "degraded"] = "outage" if store == "rows" else "degraded"
    fix = "The auditors do that. Watch `status`."
    if isinstance(trust.state, RolledBack):
        yield Problem(where, f"It has lost some of its {store}, and is still copying them back.", fix, severity)
    elif not isinstance(trust.state, Verified):
        yield Problem(where, f"It has not finished its first copy of {store}.", fix, severity)
    elif trust.through is None:
        yield unchecked(where, f"nothing shows that its {store} are still those that were verified")
    elif trust.through < journal_start:
        yield Problem(where, f"It has lost its {store}, which must be copied back.", fix, severity)


def of_unprotected(tables: Sequence[str]) -> Iterator[Problem]:
    if tables:
        problem = f"Nothing copies the rows of {', '.join(tables)} to the other site, so a move leaves them behind."
        fix = (
            "Add each table to `adopt.tables` and run `adopt`. If each site keeps its own, add it to `adopt.leave_out`."
        )
        yield Problem("unprotected tables", problem, fix)


def of_lease(site: str, state: State | None, lapsed_s: float) -> Iterator[Problem]:
    """A guard's own. One whose site has not rejoined is meant to have none."""
    if lapsed_s > _NO_LEASE_S and (not state or state.sites[site].standing == "member"):
        fix = "Let it reach the keepers of two places, or its site's relays."
        yield Problem(f"{site} read leases", "It gets no lease, so it serves no reads.", fix, "degraded")


def of_guards(site: str, guards: Sequence[Process], vanished: Collection[str]) -> Iterator[Problem]:
    """`vanished` are the guards that fell silent without saying that they were stopping."""
    if vanished and not guards:
        problem = f"No guard at {site} is running: {_some(sorted(vanished))} fell silent."
        yield Problem(f"{site} guards", problem, "Start the application there.", "outage")
    by_store: dict[str, list[tuple[str, Problem]]] = defaultdict(list)
    for guard in guards:
        for found in guard.problems:
            by_store[found.where].append((guard.name, found))
    for sightings in by_store.values():
        names, first = [name for name, _ in sightings], sightings[0][1]
        severity = "degraded" if first.severity == "outage" and len(names) < len(guards) else first.severity
        yield replace(first, problem=f"{first.problem} So says the guard in {_some(names)}.", severity=severity)


def of_processes(processes: Sequence[Process], reference: Process, silent: Collection[str]) -> Iterator[Problem]:
    """What they have loaded, against the controller that is the `reference`. A `silent` node answers nobody."""
    found: dict[tuple[str, str, bool], list[str]] = defaultdict(list)
    for process in processes:
        words = ""
        if keys := process.not_loaded:
            words = f"The file has changed ({keys}) since it was loaded by"
        elif keys := _differing(process.shared, reference.shared):
            words = f"What {reference.name} has loaded as {keys} differs from what is loaded by"
        if words:
            found[words, fix_for(keys), False].append(process.name)
        for node, address in process.unreachable.items():
            if node not in silent:
                words = f"{node} is running, but not at {address}, the address that is loaded by"
                found[words, READDRESS, True].append(process.name)
    for (words, fix, blocks), names in found.items():
        yield Problem(CONFIGURATION, f"{words} {_some(names)}.", fix, "blocker" if blocks else "warning")
    days = {each.name: each.days_left for each in processes if each.days_left is not None}
    if expiring := [name for name in days if days[name] < _EXPIRY_DAYS]:
        problem = f"That of {_some(expiring)}, or its authority, expires in {max(0, min(days.values()))} days."
        yield Problem("certificate", problem, "Replace the files that `tls` names. No restart is needed.")


def of_machines(processes: Iterable[Process]) -> Iterator[Problem]:
    """Each problem that processes have with what their own machines give them, once, with all who have it."""
    sayers: dict[tuple[str, str, str], list[str]] = defaultdict(list)
    for process in processes:
        for own in process.own_problems:
            sayers[own.where, own.problem, own.fix].append(process.name)
    for (where, problem, fix), names in sayers.items():
        yield Problem(where, f"{problem} So says {_some(names)}.", fix)


def of_file(file: Process, processes: Sequence[Process], nodes: Collection[str]) -> Iterator[Problem]:
    """The file that `check` was given. Addresses differ from place to place, so each need only be loaded somewhere."""
    found: dict[str, list[str]] = defaultdict(list)
    for process in processes:
        if keys := _differing(process.shared, file.shared):
            found[keys].append(process.name)
    for keys, names in found.items():
        yield Problem(CONFIGURATION, f"What {file.name} says of {keys} is not loaded by {_some(names)}.", fix_for(keys))
    unused = [key for key, digest in file.local.items() if all(each.local.get(key) != digest for each in processes)]
    if unused and {each.name for each in processes}.issuperset(nodes):  # Otherwise a silent one may have.
        yield Problem(CONFIGURATION, f"No process has loaded what {file.name} says of {quoted(unused)}.", RESTART)


def of_shapes(where: str, shapes: Mapping[str, Mapping[str, str]]) -> Iterator[Problem]:
    """`shapes` has one shard's schema at each site."""
    (one, here), (other, there) = shapes.items()
    for part in sorted({*here, *there}) if here and there else ():
        if here.get(part) != there.get(part):
            problem = (
                f"The {part} is {here.get(part, 'missing')} at {one}, and {there.get(part, 'missing')} at {other}."
            )
            yield Problem(where, problem, "Upgrade the auditors of both sites, or undo the change.")


def _differing(one: Mapping[str, str], other: Mapping[str, str]) -> str:
    return quoted(key for key in sorted({*one, *other}) if one.get(key) != other.get(key))


def _some(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED]) + (f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else "")
