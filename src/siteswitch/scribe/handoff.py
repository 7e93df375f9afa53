"""A planned switch, from both ends.

The old scribe stops admitting, fences its database, and writes a last entry that leaves no intent open. That gives its
heir the next epoch without any promises. The heir opens it only once its own stores hold everything. If the heir is
silent or late, the old site opens a later epoch, which it may do only if the heir's opening has not been seen.
"""

import asyncio
import contextlib
import logging

from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.protocol import cases
from siteswitch.protocol.cases import Switch
from siteswitch.protocol.election import opening_version
from siteswitch.protocol.journal import State, whole_through
from siteswitch.protocol.messages.moves import Handoff, Inquire, Yield
from siteswitch.protocol.moves import Approach, Round
from siteswitch.protocol.versions import sequence_of
from siteswitch.replication import watch
from siteswitch.replication.progress import what_is_left
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Tasks, together
from siteswitch.scribe.drain import Drain, clear_the_way
from siteswitch.scribe.move import Move
from siteswitch.scribe.settling import settle
from siteswitch.scribe.term import Term
from siteswitch.site import Site

log = logging.getLogger(__name__)
_STRAGGLER_S = 0.1
_HEIR_SILENT_S = 2.0
_GRACE_S = 1.0
"""How long a failover may wait for a switch that has fenced, which would lose nothing."""
_HUNG_S = 20.0
_ASK_S = 0.2
_AUDITORS_BACKLOG, _AUDITORS_BYTES = 8_000, 16 << 20


class GaveUp(Exception):
    """The switch will not open its epoch. The message says why."""


def _budget_s(site: Site, order: Switch) -> float:
    """The rest of the pause is kept for reopening the old site, whose election takes two round trips."""
    return order.max_pause_s - max(min(order.max_pause_s / 2, 3.0), 2.5 * site.journal.round_trip_s)


async def hand_over(site: Site, term: Term) -> Handoff:
    """The old scribe's part, once it has stopped admitting."""
    started = clock.now()
    if term.open:
        await term.make_safe(next(reversed(term.open)))
        await term.changed.until(lambda: not term.open, _STRAGGLER_S)
    await site.stores.fence(term.state.epoch, writable=False)
    await settle(site, term, [intent for intent, _ in term.open.values()])
    return Handoff(term.close(), clock.now() - started)


async def stand_by(site: Site, term: Term, call: Yield) -> None:
    """The old scribe watches its heir, and returns when the switch is over or must be given up."""
    heard_at = clock.now()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(call.budget_s):
            while site.journal.state.opened <= term.state.opened and clock.now() - heard_at < _HEIR_SILENT_S:
                with contextlib.suppress(Unreachable):
                    progress = await site.network.call(call.heir, Inquire(call.operation), 1.0)
                    if progress is None or progress.outcome:
                        return
                    heard_at = clock.now()
                await asyncio.sleep(0.05)


async def inherit(site: Site, scribe: str, order: Switch, move: Move) -> tuple[Term, set[str]]:
    """The heir's part. Returns its term, just opened, and the cache nodes that it could not bring up to date."""
    tasks = Tasks()
    try:
        move.step(cases.DRAIN)
        until = clock.now() + order.drain_timeout_s
        while doubt := await (drain := await _drain_while_writing(site, order, move, tasks, until)).doubt(_HUNG_S):
            log.warning("draining again: %s", doubt)
            tasks.cancel()
        state = _unchanged(site, order)
        await site.network.call(state.scribe, Inquire(""), 3.0)  # Connect now, not inside the pause.
        if move.cancelled:
            raise GaveUp("an operator ended it")
        move.step(cases.FENCE)
        move.fenced_at = clock.now() + site.journal.round_trip_s / 2
        call = Yield(move.progress.operation, state.epoch, scribe, _budget_s(site, order))
        deadline = clock.now() + call.budget_s
        try:
            handoff = await site.network.call(state.scribe, call, min(deadline - clock.now(), 10))
        except Unreachable:
            handoff = None
        if handoff is None:
            raise GaveUp(f"{state.writer} did not fence its database and hand over in time")
        move.step("drain the rest")
        final = handoff.final
        if not final.state or final.state.sites[site.name].standing != "member":
            raise GaveUp(f"{site.name} has not rejoined")
        while not await drain.reach(final.version, min(deadline - clock.now(), _GRACE_S)) and clock.now() < deadline:
            if move.overtaken:
                raise GaveUp("a failover was ordered")
        if not drain.whole_at(final.version):
            raise GaveUp(f"{_laggards(drain)} did not catch up within the allowed pause")
        try:
            async with asyncio.timeout(deadline - clock.now()):
                flaw, doubt = await together([site.stores.flaw(), drain.doubt(call.budget_s)])
        except TimeoutError:
            raise GaveUp(f"{site.name}'s stores did not answer within the allowed pause") from None
        if doubt:
            raise GaveUp(doubt)
        if flaw:
            raise GaveUp(f"at {site.name}, {flaw}")
    finally:
        tasks.cancel()
    move.step(cases.OPEN)
    log.info("%s fenced in %.3f s; slowest batch by store: %s", state.writer, handoff.fenced_s, drain.take_slowest())
    assert final.state
    opened = opening_version(state.epoch + 1, final.version)
    changes = {"writer": site.name, "scribe": scribe, "cause": "switch", "operation": move.progress.operation}
    sites = final.state.sites | {state.writer: replace(final.state.sites[state.writer], wrote_until=final.version)}
    term = Term(site, final, replace(final.state, opened=opened, sites=sites, **changes))
    term.inherit(())
    term.opening()
    term.start()
    return term, drain.failed_caches


def _unchanged(site: Site, order: Switch) -> State:
    state = site.journal.state
    if state.writer == site.name or state.failover:
        raise GaveUp("a failover came first")
    if order.expect_epoch not in (None, state.epoch):
        raise GaveUp(f"{state.writer} opened epoch {state.epoch} meanwhile")
    return state


async def _drain_while_writing(site: Site, order: Switch, move: Move, tasks: Tasks, until: float) -> Drain:
    """Go round until it is time to fence. `protocol/moves.py` says when that is."""
    began, drain, approach = clock.now(), None, Approach(order.drain_timeout_s)

    def check() -> None:
        if move.cancelled:
            raise GaveUp("an operator ended it")
        tip, state = site.journal.tip, _unchanged(site, order)
        unheard_s = tip.silent_s + (tip.elapsed_ms - state.sites[state.writer].reported_ms) / 1000
        if min(unheard_s, clock.now() - began) > _HUNG_S:
            raise GaveUp(f"{state.writer}'s database has not been heard from for {_HUNG_S:g} s")
        if clock.now() > until:
            raise GaveUp(f"{_laggards(drain)} did not catch up within {order.drain_timeout_s:g} s")

    # A large backlog is left to the auditors, who share it among them, for as long as they make headway.
    best, moved_at = 0, clock.now()
    tasks.spawn(clear_the_way(site, tasks, keep_copying=True))
    while drain is None:
        check()
        with contextlib.suppress(*FAULTS):
            looks = await watch.look_at_all(site)
            marks = await watch.trusted_marks(site, looks)
            mark = whole_through(marks)
            if mark > best:
                best, moved_at = mark, clock.now()
            move.progress.behind = sequence_of(site.journal.tip.last) - sequence_of(mark)
            silent = site.journal.tip.elapsed_ms - site.journal.state.sites[site.name].reported_ms > 2000
            left = {} if silent else await what_is_left(site, site.name, _ASK_S)
            few = move.progress.behind < _AUDITORS_BACKLOG and sum(one.bytes for one in left.values()) < _AUDITORS_BYTES
            few |= clock.now() - moved_at > (4 if silent else _HUNG_S)
            if few and mark >= site.journal.tip.start:
                drain = Drain(site, looks, marks, tasks)
                break
        await asyncio.sleep(0.05)
    hopeless_rounds = 0
    while True:
        started, before = clock.now(), drain.verified
        target = max((tip.last for tip in (await site.journal.survey()).values()), default=site.journal.tip.last)
        while not await drain.reach(target, 0.1):
            move.progress.behind = drain.behind
            check()
        round_s = clock.now() - started
        log.info("drained a round in %.3f s; slowest batch by store: %s", round_s, drain.take_slowest())
        budget_s, handoff_s = _budget_s(site, order), 2 * site.journal.round_trip_s
        if (hopeless_rounds := hopeless_rounds + 1 if budget_s < handoff_s else 0) == 3:
            raise GaveUp(f"a pause of {order.max_pause_s:g} s is too short to cross the link and, if need be, go back")
        last = Round(round_s, drain.verified[0] - before[0], drain.verified[1] - before[1], *drain.left())
        waited_s = order.drain_timeout_s - (until - clock.now())
        if approach.may_fence(last, waited_s, budget_s, site.journal.round_trip_s) and not move.cancelled:
            if approach.is_long:
                move.progress.reason = (
                    f"{site.name} came no closer than {approach.predicted_s:.1f} s in {waited_s:.0f} s of draining, "
                    "so the switch accepted a longer pause"
                )
            return drain
        check()


def _laggards(drain: Drain | None) -> str:
    return " and ".join(store for store, count in (drain.waiting_for if drain else {}).items() if count) or "the stores"
