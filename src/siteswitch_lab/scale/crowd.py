"""The readers as one load: its rate, what it saw, and the trade of news of writes for its doubtful answers.

Each reader is called by itself, so a silent one holds up no other. It hands over its counts together with its doubtful
answers, so no read counts as served unless it was checked. The reads that a dead reader owes count as failed.
"""

import asyncio
import threading
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, Self

import aiohttp
import uvloop

from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge import record
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.record import Call, Key, Phase
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.plan import SITES, Node, Plan, peer_of
from siteswitch_lab.scale import service, sweeps
from siteswitch_lab.scale.demand import MOST_HOT
from siteswitch_lab.scale.reader import ABSENT, STEPS_PER_DOUBLING

_ERRORS = ("unavailable", "unanswered", "shed", "unsent")
_TRADE_S = 0.5
_SILENT_S = 3
_ENROLLING_S = 120
"""A reader first picks its keys out of all the site's."""

Counts = defaultdict[tuple[int, bool], Counter[str]]
"""By the second of the wall clock in which the reads were due, and whether they were of files."""


@dataclass
class _Reader:
    node: Node
    sites: list[str]
    parts: list[int]
    peers: int
    """How many readers share these parts, and `team` how many read its sites."""
    team: int
    news: dict[int, tuple[int, int, int]] = field(default_factory=dict)
    """The latest of each key, for when it starts again."""
    unheard: set[int] = field(default_factory=set)
    life: str = ""
    turn: int = 0
    obeys: int = -1
    """Which setting of the rate it has."""
    is_silent: bool = False
    shares: tuple[float, float] | None = None
    """Of a site's reads, for its own keys and for the hot ones."""
    under_way: int = 0
    counted_until: float = field(default_factory=time.time)
    owed: Counts = field(default_factory=lambda: defaultdict(Counter))


def deal(plan: Plan, absent: Collection[str]) -> list[_Reader]:
    """A site is read by its own readers, or else by the clients'. Each keeps to the keys of the web process whose
    number matches its own, and those of a reader on an absent host are dealt out among the rest."""
    teams: defaultdict[str, list[str]] = defaultdict(list)
    for site in SITES:
        teams[next(place for place in (site, "clients", peer_of(site)) if plan.select(place, "reader"))].append(site)
    cells, webs = (plan.options.shards, len(plan.select(SITES[0], "web"))) if plan.options.cells else (1, 1)
    members, readers = webs // cells, []
    for place, sites in teams.items():
        team = plan.select(place, "reader")
        groups, count = defaultdict[int, list[Node]](list), min(webs, len(team))
        for node in (node for node in team if node.host not in absent):
            groups[node.index * count // len(team)].append(node)
        if not groups:
            raise UsageError(f"None of the readers of {place} has come up.")
        parts = defaultdict[int, list[int]](list)
        for web in range(webs):
            group = web * count // webs
            parts[group if group in groups else [*groups][web % len(groups)]].append(
                web % members * cells + web // members
            )
        present = sum(map(len, groups.values()))
        readers += [_Reader(n, sites, parts[g], len(nodes), present) for g, nodes in groups.items() for n in nodes]
    return readers


class Crowd:
    """While its block runs, the readers' doubtful answers go into the trial's record."""

    def __init__(self, trial: Trial, absent: Collection[str] = ()) -> None:
        self._trial, self._folder = trial, trial.lab.folder
        self._readers = deal(self._folder.plan, absent)
        self._readers_of = defaultdict[int, list[_Reader]](list)
        for reader in self._readers:
            for part in reader.parts:
                self._readers_of[part].append(reader)
        self._tail = record.Tail(trial.folder)
        self._newest: dict[Key, int] = {}
        self._doubtful: dict[tuple[Any, ...], tuple[float, float]] = {}
        self._counts: Counts = defaultdict(Counter)
        self._counting = threading.Lock()
        self._setting: tuple[int, dict[str, float], float] = 0, {}, 1.0
        self._stopping = False
        self.writes: list[Call] = []
        """Those of the load that have been recorded so far."""

    def __enter__(self) -> Self:
        for call in self._trial.calls():
            if call.phase == "opening" and call.status in (200, 404):
                self._tell(call)
        self._trading = ThreadPoolExecutor(1).submit(uvloop.run, self._keep_trading())
        self._trial.wait_until(lambda: all(reader.obeys == 0 for reader in self._readers), _ENROLLING_S, 0.1)
        return self

    def __exit__(self, *_: object) -> None:
        self.set_rate(0)
        self._stopping = True
        self._trading.result()

    def set_rate(self, rate: float, zipf: float = 1.0, sites: Collection[str] = SITES) -> None:
        """These sites share it equally."""
        self._setting = (number := self._setting[0] + 1), dict.fromkeys(sites, rate / len(sites)), zipf
        self._trial.wait_until(lambda: all(r.obeys >= number or r.is_silent for r in self._readers), 10, 0.05)

    def sweep(self, target: Target, site: str, phase: Phase, keys: list[Key]) -> list[Call]:
        """Like `clients.sweep`, also after the block."""

        def reader_of(turn: int, key: Key) -> str:
            fit = [reader for reader in self._own_readers(key) if site in reader.sites]
            return fit[turn % len(fit)].node.address

        readers = [(key, reader_of(turn, key)) for turn, key in enumerate(keys)]
        return sweeps.sweep(self._folder, sweeps.Order(target, site, phase, keys), readers)

    def figures(self, since: float, until: float) -> dict[str, Any]:
        """Of the reads that were due in the whole seconds between two moments of the wall clock."""
        first, end = int(since) + 1, int(until)
        seconds, kinds = defaultdict[int, Counter[str]](Counter), {"pages": Counter[str](), "files": Counter[str]()}
        with self._counting:
            for part in (self._counts, *(reader.owed for reader in self._readers)):
                for (second, is_file), counts in part.items():
                    if first <= second < end:
                        seconds[second].update(counts)
                        kinds["files" if is_file else "pages"].update(counts)
        both = sum(kinds.values(), Counter())
        whole = _figures(both, end - first)
        each = [_figures(seconds[second], 1) for second in sorted(seconds)]
        return whole | {
            **{kind: _figures(counts, end - first) for kind, counts in kinds.items()},
            "p99_ms_by_second": [second.get("p99_ms") for second in each],
            "errors_by_second": [second["errors"] for second in each] if whole["errors"] else [],
            "errors_by_cell": {name[5:]: round(count) for name, count in both.items() if name.startswith("cell ")},
        }

    async def _keep_trading(self) -> None:
        async with service.session(self._folder, _SILENT_S) as session, asyncio.TaskGroup() as tasks:
            for reader in self._readers:
                tasks.create_task(self._tend(session, reader))
            while not self._stopping:
                await asyncio.sleep(_TRADE_S)
                self._record_doubtful()
                for call in self._tail.new_writes():
                    self.writes.append(call)
                    if call.acknowledged and call.version > self._newest.get((call.kind, call.key), 0):
                        self._newest[call.kind, call.key] = call.version
                        self._tell(call)
        self._record_doubtful()

    def _tell(self, call: Call) -> None:
        number = int(call.key.rpartition("-")[2])
        state = ABSENT if call.method == "DELETE" or call.status == 404 else (call.version, call.write)
        news = number << 1 | (call.kind == "media"), *state
        for reader in self._readers if number < MOST_HOT else self._own_readers((call.kind, call.key)):
            reader.news[news[0]] = news
            reader.unheard.add(news[0])

    def _own_readers(self, key: Key) -> list[_Reader]:
        return self._readers_of[zlib.crc32("/".join(key).encode()) % len(self._readers_of)]

    async def _tend(self, session: aiohttp.ClientSession, reader: _Reader) -> None:
        last = False
        answer: Any = True
        while not last:
            last, began = self._stopping, time.monotonic()
            number, rates, zipf = self._setting
            duty = {name: getattr(reader, name) for name in ("sites", "parts", "peers")}
            order = {"life": reader.life, "turn": reader.turn, "now": self._trial.now()}
            # A silent one gets no news, or its growing backlog would take the time that the others need.
            told = set(reader.unheard if answer else ())
            reader.unheard -= told
            order |= {"news": [reader.news[key] for key in told], "duty": duty | {"rates": rates, "zipf": zipf}}
            answer = await service.ask(session, reader.node.address, order)
            with self._counting:
                reader.is_silent = answer is None or answer["life"] != reader.life
                if not reader.is_silent:
                    reader.turn, reader.obeys = reader.turn + 1, number
                    self._take(reader, answer)
                else:
                    reader.unheard |= told
                    self._charge(reader, sum(rates.get(site, 0) for site in reader.sites))
                    if answer:  # It has started again, and knows nothing.
                        reader.life, reader.unheard = answer["life"], set(reader.news)
                        for at in list(reader.owed):
                            self._counts[at].update(reader.owed.pop(at))
            while not last and self._setting[0] == number and time.monotonic() < began + _TRADE_S:
                await asyncio.sleep(0.1)

    def _take(self, reader: _Reader, answer: dict[str, Any]) -> None:
        """No clocks are compared: a read was sent after the news before it left here, and had ended by now."""
        reader.owed.clear()  # It was only slow.
        reader.counted_until, reader.under_way = time.time(), answer["under_way"]
        reader.shares = answer["shares"] or reader.shares
        for second, is_file, counts in answer["counts"]:
            self._counts[second, is_file].update(counts)
        now = self._trial.now()
        for *seen, sent in answer["doubtful"]:
            self._doubtful[tuple(seen)] = max((sent, now), self._doubtful.get(tuple(seen), (0, 0)))

    def _charge(self, reader: _Reader, rate: float) -> None:
        """Count what it should have sent since it last answered."""
        own, hot = reader.shares or (1 / reader.team, 0)
        since, reader.counted_until = reader.counted_until, (now := time.time())
        for second in range(int(since), int(now) + 1):
            due = rate * (min(now, second + 1) - max(since, second))
            owed: dict[str, Any] = reader.owed[second, False]
            owed["unsent"] += due * (own + hot) + reader.under_way
            for part in reader.parts:
                owed[f"cell {part % self._folder.plan.options.shards}"] += (due * own + reader.under_way) / len(
                    reader.parts
                )
            reader.under_way = 0

    def _record_doubtful(self) -> None:
        doubtful, self._doubtful = self._doubtful, {}
        calls = (
            Call(
                "GET", *key_at("media" if key & 1 else "page", key >> 1), site, "load", sent, sent, end,
                status, write, version, flaw=flaw,
            )
            for (site, key, status, version, write, flaw), (sent, end) in doubtful.items()
        )  # fmt: skip
        record.append(self._trial.folder / "calls-readers.jsonl", calls, Call)


def _figures(counts: Counter[str], seconds: int) -> dict[str, Any]:
    steps = sorted((int(step), count) for step, count in counts.items() if step.isdecimal())
    total, below = sum(count for _, count in steps), 0
    latency: dict[str, float] = {}
    for step, count in steps:
        below += count
        for name, share in (("p50_ms", 0.5), ("p99_ms", 0.99), ("worst_ms", 1)):
            if below >= share * total:
                latency.setdefault(name, round(2 ** (step / STEPS_PER_DOUBLING), 1))
    return {
        "per_second": counts["answered"] // max(1, seconds),
        **latency,
        "answered": counts["answered"],
        "errors": round(sum(counts[name] for name in _ERRORS)),
        **{name: round(counts[name]) for name in (*_ERRORS, "retried") if counts[name]},
    }
