"""The random drill. A seed fixes which episodes happen, in what order and for how long; the machine adds the timing."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from siteswitch_lab.drills.base import Drill
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.link.conditions import COPIED_STORES, STORES
from siteswitch_lab.plan import SITE_ROLES

# So few keys that writes, deletes, conditions and resends race for each of them all the time.
HOT = {
    "pages": range(30),
    "files": range(8),
    "file_share": 0.2,
    "delete_share": 0.2,
    "listing_share": 0.4,
    "conditional_share": 0.3,
    "idempotent_share": 0.5,
    "reads_per_write": 3,
}

Undo = Callable[[], None]


class Episodes:
    """Each begins with one writer and a standby that follows, and undoes its own faults."""

    def __init__(self, trial: Trial, seed: int) -> None:
        self._trial, self._draw = trial, random.Random(seed)

    def play(self, **load: Any) -> None:
        moves = [self.switch, self.failover, self.troubled_switch]
        episodes = moves + self._draw.choices([*moves, self.orphaned_switch], k=2) + [self.trouble]
        self._draw.shuffle(episodes)
        with self._trial.load(stray_share=0.15, **load):
            for episode in episodes:
                self._wait(2, 4)
                episode()
                self._trial.settle()
            self._wait(2, 4)

    def switch(self) -> None:
        catch_up = self._lag()
        self._wait(0.5, 4)
        catch_up()
        self._trial.switch()

    def orphaned_switch(self) -> None:
        trial = self._trial
        target = trial.standby
        first = trial.command("switch", "--to", target, kill_first_after=self._draw.uniform(0.3, 1.5))
        if trial.require(first, "done", "refused", "aborted").result["outcome"] != "done":
            trial.settle()
            trial.require(trial.command("switch", "--to", target), "done")

    def troubled_switch(self) -> None:
        """Something breaks while a switch runs. It may end in any way, so long as it tells the truth."""
        trial = self._trial
        with ThreadPoolExecutor(1) as background:
            switch = background.submit(trial.command, "switch", "--to", trial.standby, "--drain-timeout-s", "20")
            self._wait(0, 1.2)
            self.trouble()
            switch.result()
        trial.settle()
        # The checker may hold a later failover to this switch only if it knows who writes now.
        trial.require(trial.command("switch", "--to", trial.writer), "done")

    def trouble(self) -> None:
        undo = self._draw.choices([self._break_node, self._cut, self._skew, self._slow_link], [5, 3, 1, 1])[0]()
        self._wait(1, 7)
        undo()

    def failover(self) -> None:
        trial = self._trial
        catch_up = self._lag()
        self._wait(1, 5)
        revive = self._lose(trial.writer)
        self._wait(0, 2)
        trial.survey(trial.failover())
        catch_up()
        revive()
        self._wait(0, 3)
        trial.rejoin(kill_first_after=self._draw.choice([None, None, self._draw.uniform(0.5, 2)]))

    def _lag(self) -> Undo:
        undo: list[Undo] = []
        for store in self._draw.sample(STORES, self._draw.randint(1, len(STORES))):
            if self._draw.random() < 0.5:
                self._trial.fault("stall", store)
                undo.append(partial(self._trial.fault, "unstall", store))
            else:
                self._trial.fault("lag", store, round(self._draw.uniform(0.2, 4), 1))
                undo.append(partial(self._trial.fault, "lag", store, 0))

        def undo_all() -> None:
            for step in undo:
                step()

        return undo_all

    def _lose(self, site: str) -> Undo:
        how = self._draw.choice(["kill", "pause", "cut", "cut outward", "cut inward"])
        if not how.startswith("cut"):
            return self._stop(how, site)
        for other in (self._trial.target.other(site), "witness"):
            ends = (other, site) if how == "cut inward" else (site, other)
            self._trial.fault("cut", *ends, one_way=how != "cut")
        return partial(self._trial.fault, "heal")

    def _stop(self, how: str, target: str) -> Undo:
        self._trial.fault(how, target)
        return partial(self._trial.fault, "resume" if how == "pause" else "start", target)

    def _break_node(self) -> Undo:
        role, position, how = (
            self._draw.choice(SITE_ROLES),
            self._draw.random(),
            self._draw.choice(["kill", "pause", "wipe"]),
        )
        nodes = [node for node in self._trial.info["nodes"] if node["role"] == role]
        node = nodes[int(position * len(nodes))]
        # A site's only copy of its rows or bodies is not wiped: that is the loss of the site, not of a node.
        spared = role in COPIED_STORES and sum(other["place"] == node["place"] for other in nodes) < 3
        start = self._stop("kill" if how == "wipe" and spared else how, node["name"])
        return partial(self._refill, start, node["name"]) if (role, how) == ("keeper", "wipe") else start

    def _refill(self, start: Undo, keeper: str) -> None:
        """Until it votes again, its place is still down, and to lose a site as well would be to lose two."""

        def votes() -> bool:
            return all(problem["where"] != keeper for problem in self._trial.command("check").result["problems"])

        start()
        self._trial.expect(self._trial.wait_until(votes), f"{keeper} refills its disk")

    def _cut(self) -> Undo:
        ends = self._draw.sample([*self._trial.target.urls, "witness"], 2)
        self._trial.fault("cut", *ends, one_way=self._draw.random() < 0.5)
        return partial(self._trial.fault, "heal")

    def _skew(self) -> Undo:
        site = self._draw.choice(list(self._trial.target.urls))
        self._trial.fault("clock", site, self._draw.choice([-600, -90, 90, 600]))
        return partial(self._trial.fault, "clock", site, 0)

    def _slow_link(self) -> Undo:
        self._trial.fault("link", rtt_ms=self._draw.randint(100, 400), jitter_ms=self._draw.randint(0, 50), mbit=50)
        return partial(self._trial.fault, "link", rtt_ms=80, jitter_ms=0, mbit=1000)

    def _wait(self, least: float, most: float) -> None:
        time.sleep(self._draw.uniform(least, most))


def random_drill(seed: int, *, hot: bool) -> Drill:
    name, load = (f"random-hot-{seed}", HOT) if hot else (f"random-{seed}", {})
    return Drill(name, lambda trial: Episodes(trial, seed).play(**load))
