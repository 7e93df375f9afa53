"""The steps of a large run. Edits and reads go on throughout."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from siteswitch.protocol.keys import key_hash
from siteswitch.stores.object_names import name_of
from siteswitch_lab import http, seed
from siteswitch_lab.bench.base import Figures
from siteswitch_lab.bench.pause import switch_to_and_fro
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.drills.base import stall, unstall
from siteswitch_lab.judge.record import Key, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.scale.phases import Phases

SKEWS = 1.0, 0.8
"""Of the reads. The run goes on at the last, which is the harder."""
_FILLING_S = 900
_STRAGGLERS = 0.03
"""The share of the web machines that the run does not wait long for."""
_STRAGGLING_S = 45
_WARM_UP_S = 10
_APART_S = 5
_AFTER_FAILOVER_S = 10
_COMPARING_S = 600
PLANTED = 5
"""So many of the last files are removed from the survivor. The edits leave them alone, and list none of them."""
_DOWN_S = 30
_LOST_SHARE = 0.05
_RAISE_BY = 0.25
_RAISED_S = 10


class Steps:
    def __init__(self, trial: Trial, crowd: Crowd, reads: float, sites: tuple[str, ...]) -> None:
        self._trial, self._crowd, self._reads, self._sites = trial, crowd, reads, sites
        self._plan, self.phases = trial.lab.folder.plan, Phases(trial, crowd)
        self._side = ThreadPoolExecutor(1)

    def wait_for_filling(self) -> Figures:
        waiting, start = [node.address for node in self._plan.select(role="web")], self._trial.now()
        few, deadline = _STRAGGLERS * len(waiting), start + _FILLING_S
        with ThreadPoolExecutor(64) as pool:
            while waiting and self._trial.now() < deadline:
                waiting = [web for web, up in zip(waiting, pool.map(_serves, waiting), strict=True) if not up]
                if len(waiting) <= few:
                    deadline = min(deadline, self._trial.now() + _STRAGGLING_S)
                time.sleep(bool(waiting))
        self._trial.premise(len(waiting) <= few, "the web processes serve")
        return {"waited_seconds": round(self._trial.now() - start, 1), "not_serving": waiting}

    def warm_up(self) -> None:
        for skew in SKEWS:
            self._crowd.set_rate(0, skew)  # The readers work out each skew's weights.
        with self.phases.measured("warm_up"):
            self._crowd.set_rate(self._reads, SKEWS[0], self._sites)
            time.sleep(_WARM_UP_S)

    def steady(self, seconds: float) -> None:
        for skew in SKEWS:
            self._crowd.set_rate(self._reads, skew, self._sites)
            with self.phases.measured(f"steady_{skew}"):
                time.sleep(seconds)

    def switch(self, times: int) -> None:
        self._crowd.set_rate(self._reads, SKEWS[-1], self._sites)
        with self.phases.measured("switches"):
            switch_to_and_fro(self._trial, times, _APART_S)

    def lose_the_writer(self, old: str, lag_s: float) -> None:
        """That site is first made the writer. It is repaired, and then writes again."""
        trial, stalled = self._trial, COPIED_STORES if lag_s else ()
        if trial.writer != old:
            switch_to_and_fro(trial, 1, _APART_S)
        survivor = trial.target.other(old)
        with self.phases.measured("lag"):
            stall(trial, *stalled)
            time.sleep(lag_s)
            planted = self._plant_losses(survivor)
        with self.phases.measured("power_cut"):
            trial.fault("kill", old)
            moving = self._side.submit(self._crowd.set_rate, self._reads, SKEWS[-1], [survivor])
            failover = trial.failover()
            moving.result()
        comparing = self._side.submit(self._await_comparison, failover)
        with self.phases.measured("survivor"):
            time.sleep(_AFTER_FAILOVER_S)
        with self.phases.measured("survey_and_restart"):
            trial.fault("forget", old)
            if stalled:  # Nothing can then arrive from it, so it may start while the keys are read.
                trial.fault("start", old)
            trial.survey(failover)
            if not stalled:
                trial.fault("start", old)
            trial.wait_for_stores(old)
            unstall(trial, *stalled)
        with self.phases.measured("rejoin"):
            trial.rejoin()
        with self.phases.measured("filling_and_comparing") as figures:
            figures |= self.wait_for_filling() | {"compared_after_seconds": comparing.result()}
            lines = {(line.kind, line.key) for line in trial.report(failover).findings}
            trial.expect(lines >= planted, "the report lists the planted losses", planted - lines)
        self._crowd.set_rate(self._reads, SKEWS[-1], self._sites)
        with self.phases.measured("switch_back"):
            switch_to_and_fro(trial, 1, _APART_S)

    def _plant_losses(self, site: str) -> set[Key]:
        options, door = self._plan.options, Backdoor(self._trial.info, site)
        numbers = range(options.media)[-PLANTED:]
        for name in map(seed.file_name, numbers):
            door.bucket(key_hash(name[0]) % options.shards).delete(name_of(name))
        keys, now = {key_at("media", number) for number in numbers}, self._trial.now()
        for key in sorted(keys):
            self._trial.note(Step("planted", "missing body", [site, *key], now, now))
        return keys

    def _await_comparison(self, failover: Step) -> float | None:
        """How long after the command the survivor's stores had been compared with its rows."""
        trial, operation = self._trial, str(failover.result["operation"])

        def verified() -> bool:
            return bool(trial.lab.run("report", "--operation", operation)[1].get("stores_verified"))

        return round(trial.now() - failover.start, 1) if trial.wait_until(verified, _COMPARING_S, every=5) else None

    def lose_machines(self) -> None:
        """Switches follow one another while they go, so that one is hit. An inventory always loses the same hosts."""
        trial, nodes = self._trial, self._plan.nodes
        hosts = list(dict.fromkeys(node.host for node in nodes if node.place in SITES))
        victims = random.Random(0).sample(hosts, round(len(hosts) * _LOST_SHARE) or 1)
        lost = [node.name for node in nodes if node.host in victims and node.role != "meter"]
        self._crowd.set_rate(self._reads, SKEWS[-1], self._sites)
        with self.phases.measured("lost_machines") as figures:
            figures["lost"] = lost
            trial.lift_lags()
            losing = self._side.submit(trial.fault, "kill", *lost)
            while not losing.done():
                step = trial.command("switch", "--to", trial.standby, "--drain-timeout-s", "15")
                trial.require(step, "done", "aborted", "refused")
            losing.result()
            time.sleep(_DOWN_S)
        with self.phases.measured("machines_return") as figures:
            trial.fault("start", *lost)
            trial.settle()
            trial.draw_lags()
            figures |= self.wait_for_filling()

    def raise_reads(self, p99_ms: float, most: float) -> None:
        rate = self._reads
        while (rate := rate + _RAISE_BY * self._reads) <= most:
            self._crowd.set_rate(rate, SKEWS[-1], self._sites)
            time.sleep(2)
            with self.phases.measured(name := f"reads_{rate:.0f}"):
                time.sleep(_RAISED_S)
            seen = self.phases.figures(name)["reads"]
            if seen["per_second"] < 0.98 * rate or seen["p99_ms"] > p99_ms:
                return


def _serves(address: str) -> bool:
    with suppress(OSError):
        return bool(http.get(f"http://{address}/serving"))
    return False
