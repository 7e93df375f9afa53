"""One run on a lab. Whatever is done through a `Trial` goes into its record, which is all that the checker sees."""

import dataclasses
import random
import socket
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from siteswitch_lab.judge import bodies, clients, record
from siteswitch_lab.judge.availability import quorums_of
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.loaded import Written
from siteswitch_lab.judge.operator import Operator
from siteswitch_lab.judge.record import Call, Key, Method, Phase, Step
from siteswitch_lab.judge.verdicts import Promise
from siteswitch_lab.judge.watch import Watch, is_steady
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab
from siteswitch_lab.link import conditions
from siteswitch_lab.link.conditions import COPIED_STORES, STORES
from siteswitch_lab.processes import is_paused

SAMPLE_SECONDS = 0.5
RECOVERY_SECONDS = 240
REREADS = 5


class StuckError(Exception):
    """The site did not get to where the next step needs it. The record already says so."""


@dataclasses.dataclass(frozen=True)
class Adopted:
    """What a site that stands in for Lorewiki keeps in tables and buckets of its own."""

    page_table: str = ""
    old_files: bool = False  # The seed's files begin in the old bucket.


class Trial:
    def __init__(
        self, lab: Lab, folder: Path, workload: Workload, tell: Callable[[Step], None], adopted: Adopted | None = None
    ) -> None:
        self.lab, self.folder, self.workload, self._adopted = lab, folder, workload, adopted or Adopted()
        self.info = lab.info()
        urls, options = {name: site["urls"] for name, site in self.info["sites"].items()}, lab.folder.plan.options
        self.target = Target(urls, time.monotonic(), options.shards * (options.cells and workload.on_loaded_keys))
        self._keys = Written(lab.folder, folder).keys if workload.on_loaded_keys else workload.keys
        self.now, self.sweep = self.target.now, clients.sweep
        self.sweeps_together = False  # Of both sites, where other machines make them.
        self.writer = ""
        self.failovers: list[Step] = []
        self._tell = tell
        self._operator = Operator(Path(self.info["config"]), self.now, self._adopted.page_table)
        self.status = Watch(self.info).status
        self._reported: dict[Key, str] = {}  # With the version of its latest line.
        self._conflicts: list[dict[str, Any]] = []
        self._loads = 0
        self.dice = random.Random(workload.seed)
        self._lock = threading.Lock()

    @property
    def standby(self) -> str:
        return self.target.other(self.writer)

    def aim_at(self, *sites: str) -> None:
        """Later loads and readings go to these sites. The first that does not write is taken for the standby."""
        self.info = self.lab.info()
        self.target = dataclasses.replace(self.target, urls={name: self.info["sites"][name]["urls"] for name in sites})
        self.status = Watch(self.info).status

    def note(self, step: Step) -> Step:
        with self._lock:
            record.append(self.folder / "steps.jsonl", [step], Step)
            self._tell(step)
        return step

    @contextmanager
    def running(self, name: str, untested: Collection[Promise]) -> Iterator[None]:
        """Read every key before the block, watch the lag during it, and read every key at both sites after it."""
        plan: dict[str, Any] = {"untested": [promise.name for promise in untested], "seed": self.workload.seed}
        plan["carry_bytes"] = self.lab.folder.plan.options.carry_bytes
        plan["page_table"] = self._adopted.page_table
        plan["quorums"] = list(quorums_of(self.lab.folder.plan))
        if self.workload.on_loaded_keys:
            options = self.lab.folder.plan.options
            plan["listable_files"] = options.media * options.pages_list_files
            plan["cells"] = options.shards
        self.note(Step("plan", name, [], 0, 0, result=plan))
        stop = threading.Event()
        sampler = threading.Thread(target=self._sample, args=(stop,))
        sampler.start()
        try:
            self.settle(drained=True)
            self._open()
            with self._link_of_the_workload():
                yield
            self._close()
        finally:
            stop.set()
            sampler.join()

    @contextmanager
    def _link_of_the_workload(self) -> Iterator[None]:
        workload, usual = self.workload, conditions.read(self.lab.folder)
        if own_link := workload.mbit or workload.rtt_ms:
            self.fault("link", rtt_ms=workload.rtt_ms or usual.rtt_ms, mbit=workload.mbit or usual.mbit)
        self.draw_lags()
        try:
            yield
        finally:
            self.lift_lags()
            if own_link:
                self.fault("link", rtt_ms=usual.rtt_ms, mbit=usual.mbit)

    def _sample(self, stop: threading.Event) -> None:
        while not stop.wait(SAMPLE_SECONDS):
            start, status = self.now(), self.status()
            self.note(Step("sample", "status", [], start, self.now(), result=status))

    def _open(self) -> None:
        """A read would copy a file of the old bucket, so those are taken as found, below every version."""
        keys = self._keys()
        old = {key for key in keys if key[0] == "media" and self._adopted.old_files}
        found = [Call("GET", *key, self.writer, "opening", status=200, write=record.SEED, version=1) for key in old]
        record.append(self.folder / "calls-sweeps.jsonl", found, Call)
        keys = [key for key in keys if key not in old]
        self._read_all("opening", [self.writer], lambda reads: reads[0].status in (200, 404), keys=keys)

    def _close(self) -> None:
        self.settle(drained=True)
        for failover in self.failovers:
            self.report(failover)
        self.note(self._operator.report("damage"))
        self._conflicts = self.command("conflicts", "list").result["conflicts"]
        self._read_all("closing", list(self.target.urls), _agree)

    def resolve_some_conflicts(self) -> None:
        """After the run. One order expects a version that the key never had."""
        listed = {((line["kind"], line["key"]), line["version"]) for line in self._conflicts}
        keys = sorted(key for key, _ in listed & self._reported.items())
        orders = [("stranded",), ("current",), ("stranded",), ("stranded", "--expect-version", "999999-1")]
        keys = self.dice.sample(keys, min(len(keys), len(orders)))
        for key, order in zip(keys, orders, strict=False):
            self.command("conflicts", "resolve", *key, "--version", self._reported[key], "--keep", *order)
        if keys:
            self.settle(drained=True)
            self._read_all("resolved", list(self.target.urls), _agree, keys=keys)

    # Clients

    @contextmanager
    def load(self, **changes: Any) -> Iterator[None]:
        self._loads += 1
        workload = dataclasses.replace(self.workload, seed=self.workload.seed * 1000 + self._loads, **changes)
        with clients.generate(self.target, workload, self.writer, self.folder / f"calls-load{self._loads}"):
            yield

    def send(self, method: Method, keys: Collection[Key], site: str | None = None) -> list[Call]:
        """A few requests of the script's own, by default to the writer."""
        calls = [Call(method, *key, site or self.writer, start=self.now()) for key in keys]
        for call in calls if method != "GET" else ():
            call.write = bodies.fresh_write()
        # Like a load balancer, it passes over a frozen web process.
        awake = sorted({*self.target.urls[site or self.writer]} - self._frozen_urls())
        urls = self.target.urls | ({site or self.writer: awake} if awake else {})
        clients.send(dataclasses.replace(self.target, urls=urls), calls)
        record.append(self.folder / "calls-script.jsonl", calls, Call)
        return calls

    def _frozen_urls(self) -> set[str]:
        webs = {f"http://{node.address}": self.lab.pid(node.name) for node in self.lab.nodes(role="web")}
        return {url for url, pid in webs.items() if pid and is_paused(pid)}

    def survey(self, failover: Step) -> list[Call]:
        """Read every key at the new writer while the loss is unrepaired, to hold the report against."""
        site, epoch = failover.result["writer"], failover.result["epoch"]

        def explained(reads: list[Call]) -> bool:
            read = reads[0]
            return read.status in (200, 404) or (read.status == 503 and (read.kind, read.key) in self._reported)

        reads = self._read_all("survey", [site], explained, {"epoch": epoch})
        self.report(failover)
        return reads

    def _read_all(
        self,
        phase: Phase,
        sites: list[str],
        final: Callable[[list[Call]], bool],
        result: dict[str, Any] | None = None,
        keys: list[Key] | None = None,
    ) -> list[Call]:
        """Keys whose answers are not `final` are read again a few times, since "unavailable" may be momentary."""
        start, keys = self.now(), keys or self._keys()
        last: dict[Key, dict[str, Call]] = {}
        for attempt in range(REREADS):
            time.sleep(attempt * 0.5)
            sweep, pool = partial(self.sweep, self.target, phase=phase, keys=keys), ThreadPoolExecutor()
            for site, reads in zip(sites, (pool.map if self.sweeps_together else map)(sweep, sites), strict=True):
                record.append(self.folder / "calls-sweeps.jsonl", reads, Call)
                for read in reads:
                    last.setdefault((read.kind, read.key), {})[site] = read
            if not (keys := [key for key in keys if key in last and not final(list(last[key].values()))]):
                break
        self.note(Step("survey", phase, sites, start, self.now(), result={"keys": len(last), **(result or {})}))
        return [read for reads_at in last.values() for read in reads_at.values()]

    # The operator

    def command(self, name: str, *args: str, kill_first_after: float | None = None) -> Step:
        step = self.note(self._operator.run(name, *args, kill_first_after=kill_first_after))
        if name in ("switch", "failover") and step.result.get("outcome") == "done" and "--dry-run" not in args:
            self.writer = step.result.get("writer") or self.writer
        return step

    def switch(self, *args: str) -> Step:
        """A planned switch that must succeed."""
        return self.require(self.command("switch", "--to", self.standby, *args), "done")

    def failover(self, *args: str, again_to: str | None = None, outcome: str = "done") -> Step:
        """A failover that must succeed. `again_to` repeats an earlier try, which may have done the work unheard."""
        site = again_to or self.standby
        words = ("failover", "--to", site, "--via", site, *args)
        step = self._until_done(*words) if again_to else self.require(self.command(*words), outcome)
        self.writer = site
        self.failovers.append(step)
        self.report(step)
        return step

    def report(self, failover: Step) -> Step:
        step = self.note(self._operator.report(str(failover.result["operation"])))
        self._reported.update(((line.kind, line.key), line.version) for line in step.findings)
        return step

    def rejoin(self, *, kill_first_after: float | None = None, repeats: int = 0) -> Step:
        """One that must be repeated has failed the run, which goes on all the same."""
        order = partial(self._until_done, "rejoin", "--site", self.standby, kill_first_after=kill_first_after)
        for _ in range(repeats):
            with suppress(StuckError):
                return order()
        return order()

    def _until_done(self, *words: str, kill_first_after: float | None = None) -> Step:
        """A site that has just been started may be turned away at first, so ask until it is taken."""
        deadline = self.now() + RECOVERY_SECONDS
        while True:
            step = self.command(*words, kill_first_after=kill_first_after)
            if step.result.get("outcome") not in ("refused", "unknown") or self.now() > deadline:
                return self.require(step, "done")
            time.sleep(2)

    def wait_until(self, condition: Callable[[], bool], seconds: float = 60, every: float = 0.5) -> bool:
        deadline = self.now() + seconds
        while not (held := condition()) and self.now() < deadline:
            time.sleep(every)
        return held

    def wait_for_operation(self, ended: Callable[[], bool], step: str | None = None) -> dict[str, Any] | None:
        """The running operation, as soon as `status` shows it, or shows it at that step. None if it ended unseen."""
        while not ended():
            operation = self.status().get("operation")
            if operation and step in (None, *(begun["name"] for begun in operation["steps"])):
                return dict(operation)
            time.sleep(0.02)
        return None

    def wait_for_stores(self, site: str) -> None:
        """Until each accepts connections."""
        stores = [node["address"] for node in self.info["nodes"] if node["place"] == site and node["role"] in STORES]
        self.wait_until(lambda: all(map(_listens, stores)), RECOVERY_SECONDS, every=0.1)

    def settle(self, *, drained: bool = False) -> None:
        deadline = self.now() + RECOVERY_SECONDS
        while not is_steady(status := self.status(), drained=drained):
            if self.now() > deadline:
                self.expect(False, f"one site writes and the other has caught up, within {RECOVERY_SECONDS} s", status)
                raise StuckError
            time.sleep(0.25)
        self.writer = status["writer"]

    # Faults

    def fault(self, name: str, *args: str | float, **options: bool | float) -> None:
        """Any of the lab's faults, by the name of its command."""
        start = self.now()
        getattr(self.lab, name)(*args, **options)
        words = [*map(str, args), *(f"{option}={value}" for option, value in options.items())]
        self.note(Step("fault", name, words, start, self.now()))

    def draw_lags(self) -> None:
        """Give each copied store a new lag, if the workload has lags."""
        if bounds := self.workload.lag_seconds:
            for store in COPIED_STORES:
                self.fault("lag", store, round(self.dice.uniform(*bounds), 1))

    def lift_lags(self) -> None:
        for store in COPIED_STORES if self.workload.lag_seconds else ():
            self.fault("lag", store, 0)

    # What this run in particular must show

    def expect(self, held: bool, what: str, seen: object = None) -> None:
        args = [] if held or seen is None else [f"(saw {seen})"]
        self.note(Step("expectation", what, args, self.now(), self.now(), result={"held": held}))

    def premise(self, held: bool, what: str) -> None:
        """Without this, the run did not test what it set out to, and is inconclusive."""
        self.note(Step("premise", what, [], self.now(), self.now(), result={"held": held}))

    def calls(self) -> list[Call]:
        """Every request so far. Call it between loads."""
        return record.load(self.folder).calls

    def require(self, step: Step, *outcomes: str) -> Step:
        held = step.result.get("outcome") in outcomes
        self.expect(held, f"`{step}` ends as {' or '.join(outcomes)}", step.result.get("outcome"))
        if not held:
            raise StuckError
        return step


def _agree(reads: list[Call]) -> bool:
    return reads[0].status in (200, 404) and len({(read.status, read.version) for read in reads}) == 1


def _listens(address: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), timeout=1).close()
    except OSError:
        return False
    return True
