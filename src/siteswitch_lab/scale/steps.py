"""The steps of a large run. Reads and edits go on throughout, once the web processes have filled."""

import asyncio
import copy
import math
import random
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from functools import partial

from obstore.exceptions import BaseError
from obstore.store import S3Store

from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.versions import pack
from siteswitch.stores.object_names import name_of
from siteswitch_lab import http, seed
from siteswitch_lab.bench.base import Figures
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import stall, unstall
from siteswitch_lab.errors import LabError
from siteswitch_lab.judge.client import TIMEOUT_SECONDS
from siteswitch_lab.judge.record import EPOCH_STRIDE, Key, Step
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.link import control
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import SITES, STORE_ROLES, Node, Plan
from siteswitch_lab.scale import catching_up
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.scale.phases import Phases, collect
from siteswitch_lab.scale.power import Power, silent
from siteswitch_lab.scale.switches import Switches, is_struck
from siteswitch_lab.servers.garage import cluster_of
from siteswitch_lab.servers.patroni import Patroni
from siteswitch_lab.waiting import wait_for

SKEWS = 1.0, 0.8
"""Of the reads. The run goes on at the last, which is the harder."""
_STRAGGLERS = 0.1
"""The share of the web machines that the run does not wait long for."""
_STRAGGLING_S = 30
_WARM_UP_S = 10
_RAMP, _RAMP_STEP_S, _LEAST_RAMPED_RATE = (0.25, 0.5), 25, 200
_AFTER_FAILOVER_S = 10
_PLANTING_S = 2
_RECORDING_S = 2
_RESTARTING_S = 300
_REPEATED_REJOINS = 2
PLANTED = 5
"""So many of the last files are removed from the survivor. The edits leave them alone, and list none of them."""
_DOWN_S = 30
_LOST_SHARE = 0.01
_SWITCHING_BEFORE_S = 3
_RAISE_BY = 0.25
_RAISED_S = 10


class Steps:
    def __init__(
        self, trial: Trial, crowd: Crowd, power: Power, absent: Collection[str], reads: float, sites: tuple[str, ...]
    ) -> None:
        self._trial, self._crowd, self._power, self._reads, self._sites = trial, crowd, power, reads, sites
        self._plan, self.phases = trial.lab.folder.plan, Phases(trial, crowd)
        self._nodes = [node for node in self._plan.nodes if node.host not in absent]
        self._side, self._ended = ThreadPoolExecutor(8), threading.Event()
        self.switches = Switches(trial)
        self._comparison: tuple[Step, set[Key], Future[float | None]] | None = None
        """The failover, the planted losses, and how long the comparison took."""
        self._edits: ExitStack | None = None
        self._off: tuple[Future[float], list[str], list[str]] | None = None
        """A cut that has been asked for and not undone, with its targets and their hosts."""

    def _edit(self) -> None:
        if not self._edits:
            self._edits = ExitStack()
            self._edits.enter_context(self._trial.load())

    def _stop_editing(self) -> None:
        edits, self._edits = self._edits, None
        if edits:
            edits.close()

    def _resume(self) -> None:
        self._edit()
        self._crowd.set_rate(self._reads, SKEWS[-1], self._sites)

    def end(self) -> None:
        self._ended.set()
        self._crowd.set_rate(0)
        self._stop_editing()
        self.phases.finish()

    def mend(self) -> None:
        """Undo whatever a step that failed has left in force."""
        trial = self._trial
        self._stop_editing()
        self._restore_power()
        if self._plan.options.lags:
            unstall(trial, *COPIED_STORES)
        status = trial.status()
        trial.writer = status.get("writer") or trial.writer
        if status.get("sites", {}).get(trial.standby, {}).get("state") != "standby":
            trial.command("rejoin", "--site", trial.standby)
        trial.settle()

    def _cut_power(self, targets: list[str], at: float) -> Future[float]:
        """A target is a place, or a node, which stands for its whole host. The result is when all were last alive."""
        trial = self._trial
        hosts = list(dict.fromkeys(node.host for node in self._nodes if {node.place, node.name} & {*targets}))

        def cut() -> float:
            began = self._power.cut(hosts, at) - trial.target.origin
            trial.note(Step("fault", "kill", targets, began, trial.now()))
            return began

        self._off = self._side.submit(cut), targets, hosts
        return self._off[0]

    def _restore_power(self) -> None:
        """A machine that does not come back is left behind."""
        if self._off:
            (cut, targets, hosts), trial = self._off, self._trial
            wait([cut])
            began, self._off = trial.now(), None
            waiting = [node for node in self._nodes if node.host in hosts and node.role in (*STORE_ROLES, "meter")]
            try:
                self._power.switch("on", hosts)
                while (waiting := silent(waiting)) and trial.now() < began + _RESTARTING_S:
                    time.sleep(0.2)
            finally:
                trial.note(Step("fault", "start", targets, began, trial.now()))
            gone = {node.host for node in waiting if node.role == "meter"}
            self._nodes = [node for node in self._nodes if node.host not in gone]

    def wait_for_filling(self, serving: dict[str, float] | None = None) -> Figures:
        """It notes in `serving` when each web process first did."""
        waiting, start = [node for node in self._nodes if node.role == "web"], self._trial.now()
        few, deadline, serving = _STRAGGLERS * len(waiting), math.inf, {} if serving is None else serving
        with ThreadPoolExecutor(64) as pool:
            while waiting and self._trial.now() < deadline and not self._ended.is_set():
                answers = zip(waiting, pool.map(_serves, waiting), strict=True)
                serving.update((web.name, self._trial.now()) for web, up in answers if up)
                if len(waiting := [web for web in waiting if web.name not in serving]) <= few:
                    deadline = min(deadline, self._trial.now() + _STRAGGLING_S)
                time.sleep(bool(waiting))
        waited = {"waited_from": start, "waited_seconds": round(self._trial.now() - start, 1)}
        return waited | {"not_serving": [web.name for web in waiting], "serving_at": serving}

    def fill(self) -> Figures:
        """The edits rise meanwhile. A Cassandra node that has just started needs far more processor for each."""
        trial, serving = self._trial, dict[str, float]()
        filling = self._side.submit(self.wait_for_filling, serving)
        collect(trial, "loading")
        for skew in SKEWS:
            self._crowd.set_rate(0, skew)  # The readers work out each skew's weights.
        while not filling.done() and len(serving) < len(self._plan.select(role="web")) / 2:
            time.sleep(0.2)
        for rate in (trial.workload.writes_per_second * share for share in _RAMP):
            if rate >= _LEAST_RAMPED_RATE:
                with trial.load(writes_per_second=rate):
                    time.sleep(_RAMP_STEP_S)
        return filling.result()

    def warm_up(self) -> None:
        self._edit()
        with self.phases.measured("warm_up"):
            self._crowd.set_rate(self._reads, SKEWS[0], self._sites)
            time.sleep(_WARM_UP_S)

    def steady(self, seconds: float) -> None:
        self._edit()
        for skew in SKEWS:
            self._crowd.set_rate(self._reads, skew, self._sites)
            with self.phases.measured(f"steady_{skew}"):
                time.sleep(seconds)

    def switch(self, times: int) -> None:
        self._resume()
        with self.phases.measured("switches"):
            for _ in range(times):
                self.switches.move("switches")

    def lose_the_writer(self, lag_s: float, comparing_s: float, *, away_until_compared: bool) -> None:
        """That site is then repaired. The next step begins once the survivor's stores have been compared, or else
        `comparing_s` after the failover. A comparison walks the links only while some finding is still open."""
        trial, old, stalled = self._trial, self._trial.writer, COPIED_STORES if lag_s else ()
        self._resume()
        survivor = trial.target.other(old)
        at = time.monotonic() + max(lag_s, self._power.notice_s, _PLANTING_S)
        cut = self._cut_power([old], at)
        wait([cut], max(0, at - max(lag_s, _PLANTING_S) - time.monotonic()))
        with self.phases.measured("lag"):
            stall(trial, *stalled)
            wait([cut], max(0, at - _PLANTING_S - time.monotonic()))
            planted = self._plant_losses(survivor) if stalled else set()
        with self.phases.measured("power_cut", down=old):
            cut.result()
            moving = self._side.submit(self._crowd.set_rate, self._reads, SKEWS[-1], [survivor])
            planted = planted or self._plant_losses(survivor)  # Until now, the auditors would have restored them.
            failover = trial.failover()
            moving.result()
        self._comparison = failover, planted, (comparing := self._side.submit(self._await_comparison, failover))
        with self.phases.measured("survivor", down=old):
            time.sleep(_AFTER_FAILOVER_S)
        with self.phases.measured("survey", down=old):
            if self._plan.options.lags:
                with control.holding(trial.lab.folder, [old]):
                    pass  # What the dead site sent, and the links still hold, is lost.
            # The survey takes its keys from the record, which has a write only once its client has given up on it.
            time.sleep(max(0, failover.end + TIMEOUT_SECONDS + _RECORDING_S - trial.now()))
            trial.survey(failover)
            if away_until_compared:
                wait([comparing], max(0, failover.start + comparing_s - trial.now()))
        with self.phases.measured("restart", down=old):
            self._restore_power()
            unstall(trial, *stalled)
        serving, restarted = dict[str, float](), trial.now()
        self._side.submit(self.wait_for_filling, serving)
        with self.phases.measured("rejoin", down=old) as figures:
            self._rejoin(figures)
        with self.phases.measured("filling_and_comparing") as figures:
            wait([comparing], max(1, failover.start + comparing_s - trial.now()))
            figures |= {"waited_from": restarted, "serving_at": serving.copy()}

    def _rejoin(self, figures: Figures) -> None:
        """A cell has caught up once it holds all that had been acknowledged when the rejoin was ordered."""
        trial, ended = self._trial, threading.Event()
        through = pack(*divmod(max(call.version for call in self._crowd.writes if call.acknowledged), EPOCH_STRIDE))
        watch = catching_up.watch(trial.lab.folder, trial.standby, through, trial.now, ended.is_set)
        watching = self._side.submit(asyncio.run, watch)
        try:
            trial.rejoin(repeats=_REPEATED_REJOINS)
        finally:
            ended.set()
            figures["caught_up_at"] = watching.result()

    def judge_the_comparison(self) -> None:
        """It is the last step, so a comparison that has outlasted the others ends with no load."""
        if self._comparison:
            (failover, planted, comparing), trial = self._comparison, self._trial
            with self.phases.measured("compared") as figures:
                figures["under_load_throughout"] = comparing.done()
                self._crowd.set_rate(0)
                self._stop_editing()
                trial.lift_lags()
                try:
                    figures["compared_after_seconds"] = comparing.result()
                finally:
                    seconds = figures.get("compared_after_seconds")
                    end = failover.start + seconds if seconds else trial.now()
                    trial.note(Step("comparison", "failover", [], failover.start, end, result={"ended": bool(seconds)}))
                lines = {(line.kind, line.key) for line in trial.report(failover).findings}
                figures["planted_found"] = len(lines & planted)
                trial.expect(lines >= planted, "the report lists the planted losses", planted - lines)

    def _plant_losses(self, site: str) -> set[Key]:
        options, info = self._plan.options, copy.deepcopy(self._trial.info)
        stores, present = info["sites"][site]["stores"], {node.address for node in self._nodes}
        for blobs in (shard.get("blobs", stores["blobs"]) for shard in stores["rows"]["shards"]):
            blobs["endpoints"] = [url for url in blobs["endpoints"] if url.partition("//")[2] in present]
        door = Backdoor(info, site)
        numbers = range(options.media)[-PLANTED:]
        for name in map(seed.file_name, numbers):
            bucket = door.bucket(key_hash(name[0]) % options.shards)
            remove = partial(_remove, bucket, name_of(name))
            wait_for(self._trial.lab.folder, "a loss to be planted", remove, retry=(BaseError,), seconds=30)
        keys, now = {key_at("media", number) for number in numbers}, self._trial.now()
        for key in sorted(keys):
            self._trial.note(Step("planted", "missing body", [site, *key], now, now))
        return keys

    def _await_comparison(self, failover: Step) -> float | None:
        """How long after the command the survivor's stores had been compared with its rows."""
        trial, operation = self._trial, str(failover.result["operation"])
        while not self._ended.is_set():
            with suppress(LabError):
                if trial.lab.run("report", "--operation", operation)[1].get("stores_verified"):
                    return round(trial.now() - failover.start, 1)
            self._ended.wait(2)
        return None

    def lose_machines(self) -> None:
        """Switches follow one another while they go, so that one is hit."""
        trial, first_writer = self._trial, self._trial.writer
        lost = [node for node in self._victims() if node.role != "meter"]
        self._resume()
        trial.lift_lags()  # With a machine gone it takes seconds, in which the switches would miss the cut.
        at = time.monotonic() + max(self._power.notice_s, _SWITCHING_BEFORE_S)
        cut, struck = self._cut_power([node.name for node in lost], at), []
        wait([cut], max(0, at - max(self._power.notice_s / 3, _SWITCHING_BEFORE_S) - time.monotonic()))
        with self.phases.measured("lost_machines") as figures:
            figures["lost"] = [node.name for node in lost]
            figures["cells_hit"] = sorted({cell for node in lost if (cell := cell_of(self._plan, node)) is not None})
            while not cut.done():
                step = self.switches.order("lost_machines", "--drain-timeout-s", "15")
                if not is_struck(self._plan, trial.standby, lost, step.result):
                    trial.require(step, "done", "aborted", "refused")
                    continue
                struck.append(step)
                if step.result["outcome"] == "needs_attention":
                    trial.writer = trial.standby
            cut_at = cut.result()
            for step in struck:
                trial.expect(step.end > cut_at, f"`{step}` is struck only once the power has gone", step.end)
            time.sleep(_DOWN_S)
        with self.phases.measured("machines_return"):
            self._restore_power()
            trial.settle()
            # No order that the loss hit may stand in a later one's way. The site whose web machine is filling again
            # then writes, so an emergency leaves the other.
            if struck or trial.writer == first_writer:
                ready = self.switches.standby_is_ready
                wait_for(trial.lab.folder, "the standby to be ready", ready, seconds=RECOVERY_SECONDS)
                self.switches.move("machines_return")
            trial.draw_lags()

    def _victims(self) -> list[Node]:
        """The nodes of a primary's machine, of its cell's web machine at the other site, and of more by lot.
        A site's only web machine is spared, since to lose that is to lose the site."""
        plan, site = self._plan, self._trial.writer
        shards = [plan.shard(site, number) for number in range(plan.options.shards)]
        members = max(([node for node in shard if node in self._nodes] for shard in shards), key=len)
        leader = Patroni(self._trial.lab.folder, members[0]).leader() if plan.has_patroni(site) else members[0].name
        chosen = {node.host for node in members if node.name == leader}
        webs = [node for node in self._nodes if node.role == "web" and node.place != site]
        if len({web.host for web in webs}) > 1:
            chosen.add(max(webs, key=lambda web: cell_of(plan, web) == plan.shard_of(members[0])).host)
        others = list(
            dict.fromkeys(node.host for node in self._nodes if node.place in SITES and node.host not in chosen)
        )
        wanted = math.ceil(len({node.host for node in plan.nodes}) * _LOST_SHARE)
        chosen.update(random.Random(0).sample(others, max(0, wanted - len(chosen))))
        return [node for node in self._nodes if node.host in chosen]

    def raise_reads(self, p99_ms: float, most: float) -> None:
        self._stop_editing()
        self.wait_for_filling()
        self._edit()
        rate = self._reads
        while (rate := rate + _RAISE_BY * self._reads) <= most:
            self._crowd.set_rate(rate, SKEWS[-1], self._sites)
            time.sleep(2)
            with self.phases.measured(name := f"reads_{rate:.0f}"):
                time.sleep(_RAISED_S)
            seen = self.phases.figures(name)["reads"]
            if seen["per_second"] < 0.98 * rate or seen["p99_ms"] > p99_ms:
                return


def cell_of(plan: Plan, node: Node) -> int | None:
    """None for a node that serves them all."""
    if node.role == "blobs" and plan.options.bucket_per_shard:
        return cluster_of(plan, node)
    if node.role == "rows" or (node.role in ("web", "cache") and plan.options.cells):
        return node.index * plan.options.shards // len(plan.select(node.place, node.role))
    return None


def _remove(bucket: S3Store, name: str) -> bool:
    bucket.delete(name)
    return True


def _serves(web: Node) -> bool:
    with suppress(OSError):
        return bool(http.get(f"http://{web.address}/serving"))
    return False
