"""A controller's knowledge of both sites, for the verdict in `protocol/readiness.py`.

It touches no store. It asks each node about itself, each site's auditors about that site's stores, and a controller of
each site about the guards there. It keeps asking, so that `status` waits for nobody who is silent.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from siteswitch.auditor.probes import LONGEST_S, Prober
from siteswitch.config import ConfigError
from siteswitch.config.fingerprint import local_settings, nodes_key
from siteswitch.network.calls import Unreachable
from siteswitch.operations.backups import lost_journal
from siteswitch.protocol import readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import State, Store
from siteswitch.protocol.messages.auditors import Troubles
from siteswitch.protocol.messages.readiness import Depth, Guards, Probe, Probed, Process
from siteswitch.protocol.readiness import Verdict
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn
from siteswitch.site.introspection import ANSWER_S, describe
from siteswitch.site.layouts import has_adopted, table_divergences
from siteswitch.site.trials import Part, parts_of

T = TypeVar("T")
_NODES_S = 1.0
_STORES_S = 0.5
_BRIEF_S = 0.3
_FIRST_S = 1.0


@dataclass
class Answers:
    """What one site's auditors and guards have said."""

    problems: list[Problem] = field(default_factory=list)
    shapes: dict[str, dict[str, str]] = field(default_factory=dict)
    guards: list[Process] = field(default_factory=list)
    marks: dict[int, dict[Store, Version]] = field(default_factory=dict)
    """By cell."""


@dataclass
class Check:
    """Several tries at one site. What has passed is not tried again, or every cell would have to be well at once."""

    name: str = ""
    """Without one, every guard is tried each time."""
    passed: dict[str, Probed] = field(default_factory=dict)
    took_s: dict[str, float] = field(default_factory=dict)
    """How long the guards, and each prober, were waited for in all."""

    async def timed(self, who: str, work: Awaitable[T]) -> T:
        began = clock.now()
        try:
            return await work
        finally:
            self.took_s[who] = round(self.took_s.get(who, 0) + clock.now() - began, 2)


class Survey:
    def __init__(self, site: Site, name: str) -> None:
        """`name` is the controller's, or empty in a command that has found none."""
        self._site, self._name, config, tasks = site, name, site.config, site.tasks
        self._local: tuple[int, dict[str, str]] | None = None
        self._nodes = {node: Latest(tasks, partial(self._describe, node)) for node in config.node_names()}
        self._answers = {of: Latest(tasks, partial(self.ask, of, "routine")) for of in config.sites}
        self._lost_journal = Latest(tasks, partial(lost_journal, site))
        self._troubles = Latest(tasks, self._ask_the_scribe)
        self._unlike_tables = Latest(tasks, self._compare_tables)
        self._parts = {of: list(parts_of(site.stores_of(of)).values()) for of in config.sites}
        self._unprotected: dict[tuple[str, str], list[str]] = {}
        """What each database of each site last said, since a lost site's tables matter most."""

    @property
    def local(self) -> dict[str, str]:
        """The digests of the addresses that this controller has loaded. A place can be listed while it runs."""
        config = self._site.config
        if self._name and (not self._local or self._local[0] != config.edition):
            self._local = config.edition, local_settings(config, controller=False)
        return self._local[1] if self._local else {}

    def start(self) -> None:
        self._site.tasks.spawn(self._site.journal.rest.repeat("surveying both sites", self._refresh, _STORES_S / 2))

    async def _refresh(self, wait_s: float = 0) -> None:
        """Asks again wherever the last answer is old."""
        await self._lost_journal.get(_STORES_S)
        await self._unlike_tables.get(_NODES_S, wait_s)
        await self._troubles.get(_NODES_S, wait_s if self._troubles.value else 0)
        for latest in self._nodes.values():
            await latest.get(_NODES_S, wait_s)
        for answers in self._answers.values():
            await answers.get(_STORES_S, wait_s)

    async def catch_up(self, wait_s: float) -> None:
        """Returns once no answer is old. It asks them all before it waits for any."""
        await self._refresh()
        await self._refresh(wait_s)

    async def verdict(self, of: str) -> Verdict:
        """From what was found in the last seconds. Bad news is confirmed first, if that is quick."""
        latest = self._answers[of]
        if not self._judge(of, self._routine(of)).ready:
            await asyncio.gather(
                *(self._nodes[node].get(0, _BRIEF_S / 3) for node in self._roles(of) if node in self.silent()),
                latest.get(0, _BRIEF_S if self._probers(of) else 0, _FIRST_S),
                self._unlike_tables.get(0, _BRIEF_S if self._unlike_tables.value else 0),
                self._troubles.get(0, _BRIEF_S if self._troubles.value else 0),
            )
        return self._judge(of, self._routine(of))

    def _routine(self, of: str) -> Answers | None:
        answers = self._answers[of].value
        return answers and Answers(_without_flaws(answers.problems, self._unlike_tables.value or []))

    async def _ask_the_scribe(self) -> list[Problem]:
        """Only it can tell that it records no write, though it answers and so do the keepers and the stores."""
        with contextlib.suppress(Unreachable):
            state = self._site.journal.state
            troubles = await self._site.network.call(state.scribe, Troubles(), ANSWER_S)
            fix = "Mend its link, or wait for the link to empty. A spare scribe takes over if it can do better."
            whys = (f"{state.scribe} takes no writes, since {one.why}." for one in troubles if one.stops_writes)
            return [Problem(state.writer, why, fix, "outage") for why in whys]
        return []

    async def _compare_tables(self) -> list[Problem]:
        """As a switch would find them. While a site cannot say, which is a problem already, the last word stands."""
        if not (state := self._state()) or any(site.standing != "member" for site in state.sites.values()):
            return []
        with contextlib.suppress(ConfigError, *FAULTS):
            adopted = await has_adopted(self._site)
            return _blockers(await table_divergences(self._site, leaving=state.writer) if adopted else [])
        return self._unlike_tables.value or []

    async def hindrances(self, of: str) -> list[Problem]:
        """What keeps its stores or its guards from serving, though the writes that were tried went through.

        A failover's report already lists what its adopted tables lack, so that counts only if it keeps them from use.
        """
        answers = await self._answers[of].get(0, _BRIEF_S, _FIRST_S) or Answers()
        problems = [found for found in answers.problems if found.where != "adopt.tables"]
        with contextlib.suppress(*FAULTS):
            if (tables := self._site.stores_of(of).tables()) and (standing := await tables.standing()).gaps:
                fix = f"Change the table, or run `reconcile --give-up-on {self._site.config.peer_of(of)}`."
                why = f"The tables can be neither read nor changed, since {standing.misfit}."
                problems.append(Problem("adopt.tables", why, fix, "blocker"))
        return [found for found in problems if found.severity == "blocker" or found.where == f"{of} guards"]

    async def try_site(self, of: str, check: Check | None = None) -> Verdict:
        """From a write of each kind that is tried now, on new connections and by each guard. The only earlier
        finding that it believes is that a node is silent, and what has passed the same `check`."""
        leaving = self._site.config.peer_of(of)
        silent = self.silent()
        nodes = together(
            self._nodes[node].get(0, _BRIEF_S, ANSWER_S + 1) if node in silent else self._nodes[node].fresh()
            for node in self._roles(of)
        )
        _, answers, tables = await asyncio.gather(nodes, self.ask(of, "switch", check), self._tables(leaving))
        answers.problems = _without_flaws(answers.problems, tables)
        return self._judge(of, answers)

    async def failing_guards(self, of: str) -> list[Problem]:
        """What keeps every one of the application's guards from writing, by a roll call."""
        problems, _ = await self._guards(of, "switch", patient=False)
        return [found for found in problems if found.severity == "outage"]

    async def check(self) -> tuple[list[Problem], list[Process]]:
        """Everything that is wrong anywhere, looked for now, and every node and guard that is running."""
        config = self._site.config
        await asyncio.gather(self._site.journal.survey(), *(n.fresh() for n in self._nodes.values()))
        await self._lost_journal.get(0, LONGEST_S)
        sites, tables = await asyncio.gather(together(self.ask(of, "check") for of in config.sites), self._tables())
        found = [problem for of, answers in zip(config.sites, sites, strict=True) for problem in self._all(of, answers)]
        found += [*readiness.of_machines(self.processes()), *await self.stuck_lanes(*config.sites)]
        for part in self._parts[self._site.name]:
            shapes = {of: answers.shapes.get(part.name, {}) for of, answers in zip(config.sites, sites, strict=True)}
            found += readiness.of_shapes(part.name, shapes)
        distinct = {(problem.where, problem.problem): problem for problem in _without_flaws(found, tables)}
        return list(distinct.values()), self.processes() + [guard for answers in sites for guard in answers.guards]

    async def stuck_lanes(self, *sites: str) -> list[Problem]:
        site = self._site
        auditors = self._able([name for of in sites for name in in_turn(site.config, of)])
        told = await site.journal.ask(Troubles(), ANSWER_S, nodes=auditors)
        fix = "Mend that. Meanwhile the next auditor tries the same work, if there is one."
        return [
            Problem(name, f"{trouble.why[0].upper()}{trouble.why[1:].rstrip('.')}.", fix)
            for name, troubles in sorted(told.items())
            for trouble in troubles
            if trouble.is_failing
        ]

    def marks(self, of: str) -> dict[int, dict[Store, Version]]:
        """Each cell's, as of the last seconds."""
        return (self._answers[of].value or Answers()).marks

    def processes(self) -> list[Process]:
        return [latest.value for latest in self._nodes.values() if isinstance(latest.value, Process)]

    def unprotected_tables(self) -> list[str]:
        return sorted({name for names in self._unprotected.values() for name in names})

    def silent(self) -> dict[str, str]:
        answers = {node: latest.value or "it has yet to answer" for node, latest in self._nodes.items()}
        return {node: answer for node, answer in answers.items() if isinstance(answer, str)}

    def of_processes(self, processes: list[Process]) -> list[Problem]:
        own = [process for process in self.processes() if process.name == self._name] or self.processes()
        config = self._site.config
        unseated = set(config.whole.node_names()).difference(config.node_names())  # Nothing waits for those.
        return list(readiness.of_processes(processes, own[0], unseated.union(self.silent()))) if own else []

    def _state(self) -> State | None:
        with contextlib.suppress(Unreachable):
            return self._site.journal.state
        return None

    def _roles(self, place: str) -> dict[str, str]:
        return {name: role for role, nodes in self._site.config.places[place].nodes().items() for name in nodes}

    def _moved(self, place: str) -> list[str]:
        changes = next((process.not_loaded for process in self.processes() if process.name == self._name), "")
        return [role for role in self._site.config.places[place].nodes() if f"`{nodes_key(place, role)}`" in changes]

    def _judge(self, of: str, answers: Answers | None) -> Verdict:
        state = self._state()
        peer = self._site.config.peer_of(of)
        own = readiness.of_machines(process for process in self.processes() if process.place != peer)
        found, is_writer = [*self._all(of, answers), *own], bool(state and state.writer == of)
        if is_writer and all(problem.severity != "outage" for problem in found):  # Any other would be their cause.
            found += (problem for problem in self._troubles.value or () if problem.where == of)
        return readiness.verdict(found, writer=is_writer)

    def _all(self, of: str, answers: Answers | None) -> Iterator[Problem]:
        """The witness's problems are shown with each site's."""
        config, journal, silent = self._site.config, self._site.journal, self.silent()
        if self._lost_journal.value and not self._state():
            yield self._lost_journal.value
            return
        spares = journal.members.listed.has_spares
        yield from readiness.of_journal(of, self._state(), journal.roster, journal.tips, lists_spares=spares)
        for place in (of, *(config.places.keys() - config.sites)):
            yield from readiness.of_nodes(place if place == of else "", self._roles(place), silent, self._moved(place))
            yield from readiness.of_keepers(journal.roster.get(place, ()), journal.tips)
            yield from self.of_processes([process for process in self.processes() if process.place == place])
        yield from readiness.of_unprotected(self.unprotected_tables())
        yield from answers.problems if answers else [readiness.unchecked(of, "its auditors have yet to answer")]

    async def _describe(self, node: str) -> Process | str:
        site = self._site
        return await describe(site.network, site.config, node, self.local if node in self._roles(site.name) else {})

    def _able(self, nodes: list[str]) -> list[str]:
        return [node for node in nodes if isinstance(self._nodes[node].value, Process)]

    def _probers(self, of: str, turn: int = 0) -> list[str]:
        """The auditors take the cells in turn. The controllers stand in when none of them answers."""
        config = self._site.config
        return self._able([*in_turn(config, of, turn), *config.places[of].controllers])

    async def ask(self, of: str, depth: Depth, check: Check | None = None) -> Answers:
        await together(self._nodes[node].get(LONGEST_S, 0, _FIRST_S) for node in self._roles(of))
        parts = [part for part in self._parts[of] if depth != "write" or part.store == "rows"]
        passed = (check := check or Check()).passed
        untried = [part for part in parts if part.name not in passed]
        probed, (problems, guards) = await asyncio.gather(
            self._probe(of, untried, depth, check), check.timed("guards", self._guards(of, depth, check.name))
        )
        probed |= passed
        passed |= {name: each for name, each in probed.items() if readiness.verdict(each.problems, writer=False).ready}
        answers = Answers([found for each in probed.values() for found in each.problems], {}, guards)
        answers.shapes = {name: each.shape for name, each in probed.items()}
        answers.marks = {p.indexes[0]: probed[p.name].marks for p in parts if p.store == "rows" and p.name in probed}
        self._unprotected |= {(of, n): each.unprotected for n, each in probed.items() if each.unprotected is not None}
        if missing := [part.name for part in parts if part.name not in probed]:
            why = "it is slow to answer" if self._probers(of) else f"no auditor or controller at {of} answers"
            where = f"{of} stores" if len(missing) == len(parts) else f"{of} {', '.join(missing)}"
            answers.problems.append(readiness.unchecked(where, why))
        # A store that fails the auditors fails every guard too, which would only repeat it.
        failed = {found.where for found in answers.problems if found.severity == "outage"}
        answers.problems += [found for found in problems if found.where not in failed]
        return answers

    async def _probe(self, of: str, parts: list[Part], depth: Depth, check: Check) -> dict[str, Probed]:
        """A part whose prober does not answer goes to the next."""
        site, failed, probed = self._site, set[str](), dict[str, Probed]()

        async def ask(prober: str, share: list[Part]) -> list[Part]:
            call = Probe([part.name for part in share], depth)
            timeout_s = ANSWER_S if depth == "routine" else 2 * LONGEST_S + ANSWER_S
            try:
                if prober:
                    probed.update(await check.timed(prober, site.network.call(prober, call, timeout_s)))
                elif depth == "check":
                    probed.update(await Prober(site, self._name or "check", of).handle(call))
            except Unreachable:
                failed.add(prober)
                return share
            return []

        while parts:
            shares: dict[str, list[Part]] = {}
            for part in parts:
                prober = next((name for name in self._probers(of, part.indexes[0]) if name not in failed), "")
                shares.setdefault(prober, []).append(part)
            parts = [part for left in await together(ask(*share) for share in shares.items()) for part in left]
        return probed

    async def _guards(
        self, of: str, depth: Depth, check: str = "", *, patient: bool = True
    ) -> tuple[list[Problem], list[Process]]:
        """With no controller there, nothing is known of them. That the controllers are silent is a problem already."""
        roll_call = depth in ("switch", "check")
        call = Guards(roll_call, depth == "check", LONGEST_S if roll_call and patient else 0, check)
        controllers = sorted(self._site.config.places[of].controllers, key=self._name.__ne__)
        problems = []
        for controller in self._able(controllers) if depth != "write" else ():
            try:
                return await self._site.network.call(controller, call, ANSWER_S + call.patience_s)
            except Unreachable as error:
                problems = [] if depth == "routine" else [readiness.unchecked(f"{of} guards", str(error))]
        return problems, []

    async def _tables(self, leaving: str = "") -> list[Problem]:
        try:
            adopted = await has_adopted(self._site)
        except (ConfigError, *FAULTS):  # The trial of its rows says why.
            return []
        try:
            found = await table_divergences(self._site, leaving=leaving) if adopted else []
        except (ConfigError, *FAULTS) as error:
            found = [f"The two sites' tables could not be compared: {str(error).rstrip('.') or 'no answer'}."]
        return _blockers(found)


def _blockers(divergences: list[str]) -> list[Problem]:
    return [Problem("adopt.tables", sentence, "", "blocker") for sentence in divergences]


def _without_flaws(problems: list[Problem], tables: list[Problem]) -> list[Problem]:
    """Comparing both sites' tables finds all that a look at one site's does, and words it better."""
    return [problem for problem in problems if not tables or problem.where != "adopt.tables"] + tables
