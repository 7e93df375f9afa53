"""Which of a site's cells each problem concerns."""

from collections.abc import Collection, Sequence
from typing import get_args

from siteswitch.protocol.cases import CellStatus, NodeState, Problem, SiteStatus
from siteswitch.protocol.readiness import UNCHECKED, Verdict, sentences
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn
from siteswitch.site.trials import parts_of


class Cells:
    def __init__(self, site: Site, name: str) -> None:
        stores, config = site.stores_of(name), site.config
        self._name, self._parts = name, parts_of(stores)
        self._cells, auditors = range(count := len(stores.cells)), in_turn(config, name)
        self._own: list[list[str]] = []
        """The stores and auditors of each."""
        for cell in self._cells:
            own = [part.name for part in self._parts.values() if part.store != "cache" and part.indexes == (cell,)]
            caches = [f"cache {index}" for index in stores.caches_of(cell)] if stores.caches_by_shard else []
            self._own.append([*own, *caches, *(auditors[cell::count] or in_turn(config, name, cell)[:1])])
        self._nodes = [*self._parts, *(node for nodes in config.places[name].nodes().values() for node in nodes)]
        owned = {node for own in self._own for node in own}
        self._shared = [node for node in self._nodes if node not in owned]

    def describe(
        self, site: SiteStatus, verdict: Verdict, silent: Collection[str], behind: Sequence[int | None]
    ) -> None:
        """Fills in its cells and its nodes."""
        states: dict[str, NodeState] = {node: "failing" if node in silent else "ok" for node in self._nodes}
        for problem in (*verdict.problems, *verdict.warnings):
            for node in self._named_by(problem):
                states[node] = max(states[node], _state(problem), key=get_args(NodeState).index)
        concerns = [(problem, self._cells_of(problem)) for problem in verdict.problems]
        site.nodes = {node: states[node] for node in self._shared}
        for cell, own in enumerate(self._own):
            problems = sentences(problem for problem, cells in concerns if cell in cells)
            site.cells.append(CellStatus(cell, not problems, problems, behind[cell], {n: states[n] for n in own}))

    def all_fail(self, verdict: Verdict, body: str | None) -> bool:
        """Whether no cell takes a write whose body goes to that store."""
        failed: set[int] = set()
        for problem in (problem for problem in verdict.problems if problem.severity == "outage"):
            stores = {self._parts[node].store for node in self._named_by(problem) if node in self._parts}
            failed.update(self._cells_of(problem) if stores & {"rows", body} or not stores else ())
        return len(failed) == len(self._cells)

    def has_failing_store(self, verdict: Verdict) -> bool:
        """Of those that hold data for good."""
        failing = (node for found in verdict.problems if found.severity == "outage" for node in self._named_by(found))
        return any(node in self._parts and self._parts[node].store != "cache" for node in failing)

    def _named_by(self, problem: Problem) -> list[str]:
        where = problem.where.removeprefix(f"{self._name} ")
        if where == "stores" or (where == self._name and problem.problem.startswith(UNCHECKED)):
            return list(self._parts)
        return [node for node in where.split(", ") if node in self._nodes]

    def _cells_of(self, problem: Problem) -> Collection[int]:
        """One that names no cell and no store concerns them all."""
        if problem.where.startswith(prefix := f"{self._name} cell "):
            return [int(problem.where.removeprefix(prefix))]
        parts = [self._parts[node] for node in self._named_by(problem) if node in self._parts]
        cells = {cell for part in parts if part.store != "cache" for cell in part.indexes}
        return cells | {cell for part in parts for cell in self._cells if part.name in self._own[cell]} or self._cells


def _state(problem: Problem) -> NodeState:
    if problem.problem.startswith(UNCHECKED):
        return "unknown"
    return "warning" if problem.severity in ("warning", "blocker") else "failing"
