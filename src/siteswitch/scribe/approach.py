"""The new site's drain while writes go on. `protocol/moves.py` says when it ends, and `holds.py` what waits."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.holds import Holds
from siteswitch.protocol.journal import DURABLE, Hold, State, whole_through
from siteswitch.protocol.messages.auditors import StandAside
from siteswitch.protocol.messages.moves import Inquire, Prepare, Prepared
from siteswitch.protocol.messages.transfers import Copied, Left
from siteswitch.protocol.moves import HUNG_S, JOB_START_S, Approach, Round, is_backlog_small, is_held_up_by_writes
from siteswitch.protocol.operations import STOP_JOBS, Switch
from siteswitch.protocol.versions import sequence_of
from siteswitch.replication.progress import what_is_left
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Tasks, regardless
from siteswitch.scribe.drain import SiteDrain
from siteswitch.scribe.fences import try_fence
from siteswitch.scribe.move import GaveUp, Move
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

log = logging.getLogger(__name__)
_TICK_S = 0.3
_ASK_S = 0.2
_PREPARE_S = 3.0
_UNREPORTED_MS = 2_000
_UNWATCHED_S = 4.0
_SWEEPS_WAIT_S = 36.0
"""While the followers work off a large backlog, the auditors put off their other chores for at most this long."""


def unchanged(site: Site, order: Switch) -> State:
    state = site.journal.state
    if state.writer == site.name or state.failover:
        raise GaveUp("a failover came first")
    if order.expect_epoch not in (None, state.epoch):
        raise GaveUp(f"{state.writer} opened epoch {state.epoch} meanwhile")
    return state


class Approaching:
    def __init__(self, site: Site, order: Switch, move: Move, tasks: Tasks, budget_s: Callable[[], float]) -> None:
        """`budget_s` gives the part of the allowed pause that held writes and the last drain may take together.

        For an order that is a dry run, it holds back no write.
        """
        self._site, self._order, self._move, self._tasks, self._budget_s = site, order, move, tasks, budget_s
        self._began = clock.now()
        self._approach, self._holds = Approach(order.drain_timeout_s), Holds(order.drain_timeout_s)
        self._told: Hold = {}
        self._in_rounds = False
        self._obstacle, self._lent_until = "", 0.0
        self._stopped_at: float | None = None
        """When it asked for the jobs to be stopped. A job may be the website, so the pause runs from then."""
        self.drain = SiteDrain(site, move.progress.operation, tasks, "opening" if move.may_owe else "all")

    @property
    def budget_left_s(self) -> float:
        return self._budget_s() - max(self.held_s, 0 if self._stopped_at is None else self.stopped_s + JOB_START_S)

    @property
    def stopped_s(self) -> float:
        return 0 if self._stopped_at is None else clock.now() - self._stopped_at

    @property
    def held_s(self) -> float:
        return self._holds.held_s(self._waited_s)

    @property
    def predicted_s(self) -> float:
        """How long the rest would take to drain after a fence."""
        return self._approach.predicted_s

    async def run(self) -> None:
        """Returns when it is time to fence."""
        site = self._site
        self._tasks.spawn(regardless(map(try_fence, site.stores.rows)))
        self._tasks.spawn(site.network.call(site.journal.state.scribe, Inquire(""), _PREPARE_S))  # Only to connect.
        self._tasks.spawn(repeat("clearing the way", self._clear_the_way, _TICK_S))
        steering = self._tasks.spawn(repeat("holding back writes", self._steer, _TICK_S))
        try:
            await self._let_followers_catch_up()
            self._in_rounds = True
            await self._clear_the_way()
            await self._go_round()
            if (lent_s := self._lent_until - clock.now()) > 0:  # Or the old scribe would wait within the pause.
                await asyncio.sleep(lent_s)
        except BaseException:
            if self._told:
                site.tasks.spawn(self._prepare({}))
            raise
        finally:
            steering.cancel()

    @property
    def _waited_s(self) -> float:
        return clock.now() - self._began

    def _check(self) -> None:
        if self._move.cancelled:
            raise GaveUp("an operator ended it")
        tip, state = self._site.journal.tip, unchanged(self._site, self._order)
        unheard_s = tip.silent_s + (tip.elapsed_ms - state.sites[state.writer].reported_ms) / 1000
        if min(unheard_s, self._waited_s) > HUNG_S:
            raise GaveUp(f"{state.writer}'s database has not been heard from for {HUNG_S:g} s")
        late = f"{self.drain.laggards or 'the stores'} did not catch up"
        if self._stopped_at is not None:
            if self.budget_left_s < 2 * self._site.journal.round_trip_s:
                why = (self._obstacle or late) if self._move.jobs_stopped else "the jobs did not stop"
                raise GaveUp(f"{why} within the allowed pause")
        elif self._waited_s > (timeout_s := self._order.drain_timeout_s):
            raise GaveUp(self._obstacle or f"{late} within {timeout_s:g} s")

    def _stop_jobs(self) -> None:
        """The controllers do that when they see the step."""
        if self._move.has_jobs and self._stopped_at is None:
            if self._budget_s() - JOB_START_S < 4 * self._site.journal.round_trip_s:
                raise GaveUp(f"a pause of {self._order.max_pause_s:g} s is too short to stop the jobs and start them")
            self._stopped_at = clock.now()
            self._move.step(STOP_JOBS)

    async def _let_followers_catch_up(self) -> None:
        site, best, moved_at = self._site, 0, clock.now()
        while True:
            self._check()
            tip, here = site.journal.tip, site.journal.state.sites[site.name]
            if (mark := whole_through(here.marks)) > best:
                best, moved_at = mark, clock.now()
            behind = self._move.progress.behind = sequence_of(tip.last) - sequence_of(mark)
            self._move.progress.waiting_for = min(DURABLE, key=lambda store: here.marks.get(store, 0))
            patient = self._waited_s < min(HUNG_S, self._order.drain_timeout_s / 4) or bool(self._told)
            small = is_backlog_small(behind, left := await self._left(), patient=patient, cells=len(site.stores.cells))
            watched = self._is_watched()
            stuck = clock.now() - moved_at > (HUNG_S if watched else _UNWATCHED_S)
            if (small or stuck) and (mark >= tip.start or not watched):
                return
            is_losing = self._waited_s > self._order.drain_timeout_s / 2
            if is_losing and is_held_up_by_writes(left, self._budget_s() - JOB_START_S):
                self._stop_jobs()  # Their writes may be what keeps the backlog from shrinking.
            await asyncio.sleep(_ASK_S / 2)

    def _is_watched(self) -> bool:
        journal = self._site.journal
        return journal.tip.elapsed_ms - journal.state.sites[self._site.name].reported_ms < _UNREPORTED_MS

    async def _left(self) -> dict[Copied, Left]:
        return await what_is_left(self._site, self._site.name, _ASK_S) if self._is_watched() else {}

    async def _go_round(self) -> None:
        site, approach, hopeless_rounds = self._site, self._approach, 0
        while True:
            began_s = self._waited_s
            last, prepared = await self._round(self._holds.at(began_s))
            round_trip_s = site.journal.round_trip_s
            if (hopeless_rounds := hopeless_rounds + 1 if self._budget_s() < 2 * round_trip_s else 0) == 3:
                allowed_s = self._order.max_pause_s
                raise GaveUp(f"a pause of {allowed_s:g} s is too short to cross the link and, if need be, go back")
            # With the jobs stopped, waiting for a better moment would only lengthen the pause.
            waited_s = self._waited_s if self._stopped_at is None else self._order.drain_timeout_s
            has_drained = approach.may_fence(last, waited_s, self.budget_left_s, round_trip_s) and not self._obstacle
            if has_drained:
                self._stop_jobs()
            if has_drained and (self._move.jobs_stopped or not self._move.has_jobs):
                if not prepared:  # The old site's scribe missed this round, and must answer before it is told to fence.
                    await site.network.call(site.journal.state.scribe, Inquire(""), _PREPARE_S)
                may_hold = prepared and self._longest_hold_s() > 2 * last.seconds
                is_late = approach.is_late and (self._stopped_at is None or self.budget_left_s < _PREPARE_S)
                if not may_hold or approach.is_long or is_late or self._holds.cover(began_s, self._waited_s):
                    return self._explain()
                self._holds.hold_large_writes(self._waited_s)
            self._check()

    async def _round(self, hold: Hold) -> tuple[Round, bool]:
        """Also returns whether the old site's scribe took part."""
        journal, drain, started, before = self._site.journal, self.drain, clock.now(), self.drain.verified
        if prepared := await self._prepare(hold):
            end, self._lent_until = prepared.end, clock.now() + prepared.lent_s - journal.round_trip_s
        else:
            started = clock.now()
            end = max((tip.last for tip in (await journal.survey()).values()), default=journal.tip.last)
        self._obstacle = prepared.obstacle if prepared else ""
        while not await drain.reach(end, 0.1):
            self._move.progress.behind, self._move.progress.waiting_for = drain.left.keys, drain.laggards
            self._check()
        self._move.progress.waiting_for = ""
        seconds, after, left = clock.now() - started, drain.verified, drain.left
        log.info("drained a round in %.3f s; %s", seconds, drain.describe())
        keys, size = after.keys - before.keys, after.bytes - before.bytes
        return Round(seconds, keys, size, left.keys, left.bytes, prepared.queue_s if prepared else 0), bool(prepared)

    async def _prepare(self, hold: Hold) -> Prepared | None:
        state, self._told = self._site.journal.state, hold
        with contextlib.suppress(Unreachable):
            return await self._site.network.call(state.scribe, Prepare(state.epoch, hold), _PREPARE_S)
        return None

    def _longest_hold_s(self) -> float:
        """The rest of the budget is the time that its release takes to reach the guards."""
        if self._order.dry_run:
            return 0
        return self._budget_s() - (2 * _TICK_S + _ASK_S + self._site.journal.round_trip_s)

    async def _steer(self) -> None:
        """A hold lapses at the old site unless it is renewed."""
        if self._order.dry_run:
            return
        self._holds.observe(await self._left(), self._waited_s, self._longest_hold_s())
        if (hold := self._holds.at(self._waited_s)) != self._told:
            log.info("holding back the writes above these sizes: %s", hold)
        if hold or self._told:
            self._tasks.spawn(self._prepare(hold))

    async def _clear_the_way(self) -> None:
        """The auditors put off their chores. In the rounds they leave the copying to the drain, or both would copy."""
        if self._in_rounds or self._waited_s < _SWEEPS_WAIT_S:
            call = StandAside(2 * _TICK_S, keep_copying=not self._in_rounds)
            for auditor in (name for place in self._site.config.sites for name in in_turn(self._site.config, place)):
                self._tasks.spawn(self._site.network.call(auditor, call, 1.0))

    def _explain(self) -> None:
        notes = [self._holds.describe(self._waited_s)]
        if self._approach.is_long:
            notes.append(
                f"{self._site.name} came no closer than {self._approach.predicted_s:.1f} s in {self._waited_s:.0f} s "
                "of draining, so the switch accepted a longer pause"
            )
        self._move.progress.reason = ". ".join(filter(None, notes))
