"""`arm` and `disarm`, and how an arming stands.

The journal holds the arming, but only the writer can change the journal. So while the writer is away, two records at
the standby end it too: the failover that it has fired, and a note that an operator has disarmed it. The firer saves
the first and then reads the second, and `disarm` does the opposite, so one of the two always sees the other.
"""

import asyncio
import contextlib
from functools import partial

from msgspec import UNSET

from siteswitch.network.calls import Unreachable
from siteswitch.operations import evidence, trial
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status.gathering import Observer
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol import needs, operations, readiness
from siteswitch.protocol.arming import Arming, Cause, obstacle
from siteswitch.protocol.cases import Armed, Disarmed, Status
from siteswitch.protocol.messages.scribes import SetArming
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.introspection import VERSION

_DISARMED = "disarmed"
_RECORD = "record it in the journal"
_ORDERS_READ = 200
_UNCOUNTED_S = 0.001
_RECORDING_S, _LOOKING_S, _LATELY_S = 3.0, 0.5, 1.0


async def arm(run: Run, order: operations.Arm, observer: Observer) -> Ended:
    site, operation = run.site, run.operation
    state = await run.state()
    if run.resumed:  # An operator may have disarmed it since, so it is never armed again.
        if state.arming.operation == operation.id:
            return Ended("done", f"A failover to {order.to} was armed.", "See `status`.")
        return Ended("unknown", "Its controller stopped, and it may or may not have been armed.", "Ask `status`.")
    run.step(operations.CHECK)
    if why := obstacle(state, order.to):
        return Ended("refused", f"A failover to {order.to} cannot be armed: {why}.")
    await _expect_fit(site, order, observer.survey)
    evidence.record(operation, await _writers_needs(site, order))
    tables = tuple(observer.survey.unprotected_tables())
    arming = Arming(operation.id, order.to, order.after_s, order.lose_at_most, tables, operation.who, VERSION)
    happened = f"It fails over to {order.to} once {state.writer} has made nothing safe for {order.after_s:g} s, "
    happened += f"if that loses at most {counted(order.lose_at_most, 'acknowledged write')}"
    happened += f", and all that was written to {', '.join(tables)}." if tables else "."
    if order.dry_run:
        return Ended("done", f"It can be armed. {happened}")
    run.step(_RECORD)
    await run.save()
    try:
        if not await site.journal.amend(SetArming(site.name, arming, state.arming.operation)):
            return Ended("refused", "Another order came first.", "See `status` before you decide again.")
    except FAULTS:
        return Ended("unknown", "Contact was lost, and it may or may not be armed.", "Ask `status`, or run `disarm`.")
    await site.journal.survey()
    if await is_held_back(site, arming):
        return Ended("aborted", "It was disarmed as it was being armed.", "See `status` before you decide again.")
    return Ended("done", f"Armed. {happened}")


def too_new(site: Site, order: operations.AnyOrder) -> str:
    state = site.journal.state_if_known()
    is_new = isinstance(order, operations.Arm) and order.accept_untried is not UNSET
    return "`arm --accept-untried` needs level 2." if is_new and not (state and state.level >= 2) else ""


async def _writers_needs(site: Site, order: operations.Arm) -> WaysIn:
    """They are recorded now, since the writer cannot be asked when the failover fires."""
    own, theirs = await evidence.of_both(site, "arm")
    if order.accept_untried:  # What the standby has now must still be there.
        return needs.recorded(own or WaysIn(), theirs or WaysIn())
    if problems := trial.unmet("arm", site, own, theirs):
        raise Ended("refused", f"{site.name} is not ready. {readiness.summary(problems)}", problems[0].fix)
    assert own
    assert theirs
    return needs.recorded(own, theirs)


async def _expect_fit(site: Site, order: operations.Arm, survey: Survey) -> None:
    if problems := (await survey.try_site(site.name)).problems:
        raise Ended("refused", f"{site.name} is not ready. {readiness.summary(problems)}", problems[0].fix)
    if release := other_release(survey, VERSION):
        raise Ended("refused", f"Some nodes run release {release}, and others {VERSION}.", "Finish the upgrade first.")
    if (tables := survey.unprotected_tables()) and not order.accept_unprotected:
        why = f"A failover would leave behind all that was written to {', '.join(tables)}."
        raise Ended("refused", why, "Adopt those tables, or add --accept-unprotected.")
    witnesses = [place for place in site.journal.places if place not in site.config.sites]
    if silent := [place for place in witnesses if not hears(site, place)]:
        raise Ended(
            "refused", f"The keepers of {silent[0]} do not answer {site.name}.", "Start them, or mend the link."
        )


def hears(site: Site, place: str) -> bool:
    tips, keepers = site.journal.tips, site.journal.places[place]
    return 2 * sum(name in tips and tips[name].health == "voting" for name in keepers) > len(keepers)


def hears_a_writer(site: Site) -> bool:
    return any(tip.attentive and tip.stuck_s < _LATELY_S for tip in site.journal.tips.values())


def other_release(survey: Survey, release: str) -> str:
    return min({VERSION, *(process.version for process in survey.processes())} - {release}, default="")


async def disarm(run: Run, order: operations.Disarm) -> Ended:
    site = run.site
    if run.resumed:  # An operator may have armed it again since.
        return Ended("unknown", "Its controller stopped, and it may or may not have been disarmed.", "Ask `status`.")
    state = await run.state()
    arming = state.arming
    happened = "No failover is armed now." if arming.is_armed else "No failover was armed."
    if order.dry_run:
        return Ended("done", "It would be disarmed." if arming.is_armed else happened)
    run.step(_RECORD)
    await run.save()
    held_back = state.writer != site.name and await _hold_back(site, arming)
    if held_back and not hears_a_writer(site):
        return Ended("done", happened)  # The journal follows when the writer is back.
    try:
        async with asyncio.timeout(_RECORDING_S):
            await persist(partial(_record_disarming, run), _RECORDING_S)
    except FAULTS:
        if not held_back:  # Even if none is seen here, an arming may be among the writer's unsafe entries.
            next_step = f"Run `disarm --via {site.peer_name}`." if state.writer == site.name else "See `status`."
            return Ended("needs_attention", "It may still be armed, or may be firing now.", next_step)
    if arming.is_armed and site.journal.state.operation == arming.failover:
        return Ended("needs_attention", "It had just fired, and the writes have moved.", "See `history`.")
    return Ended("done", happened)


async def _hold_back(site: Site, arming: Arming) -> bool:
    """Whether no `arm` that has been ordered so far can move the writes now, whatever the journal comes to say.

    Each is on record here before it asks the writer, so the note also names those that the journal does not show yet.
    """
    casebook = site.stores.casebook
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_RECORDING_S):
            arms = [one for one in await casebook.operations(_ORDERS_READ) if isinstance(one.order, operations.Arm)]
            ids = {arming.operation, *(one.id for one in arms if one.outcome != "refused")}
            await site.stores.rows[0].set_bookmark(_DISARMED, "\n".join(sorted(ids)))
            unsure = {one.id for one in arms if one.outcome in (None, "unknown")}
            unsure |= {arming.operation} if arming.is_armed else set()
            fired = await together(casebook.operation(Arming(id_).failover) for id_ in sorted(unsure))
        # An earlier arming's failover that has ended is history, and this one's may yet open unless it was refused.
        return all(not one or (one.outcome == "refused" if one.id == arming.failover else one.outcome) for one in fired)
    return False


async def _record_disarming(run: Run) -> None:
    """Also if it is not armed, so that no `arm` that is still on its way can take effect."""
    site, seen = run.site, await run.state()
    if not await site.journal.amend(SetArming(site.name, Arming(run.operation.id), seen.arming.operation)):
        raise Unreachable("another order came first")
    await site.journal.survey()


async def is_held_back(site: Site, arming: Arming) -> bool:
    return arming.operation in (await site.stores.rows[0].bookmarks()).get(_DISARMED, "").split("\n")


def can_tell(site: Site) -> bool:
    """Whether some keeper outside the writer has run ever since it last heard a scribe. The election needs one."""
    journal = site.journal
    others = (name for place, names in journal.places.items() if place != journal.state.writer for name in names)
    return any(name in journal.tips and journal.tips[name].attentive for name in others)


async def obstacles(site: Site, status: Status) -> list[str]:
    """Why the armed failover would not move the writes if the writer were lost now, as far as this site can see."""
    journal, state = site.journal, site.journal.state
    if not (arming := state.arming).is_armed:
        return []
    found = [f"It would decline, since {why}."] if (why := obstacle(state, arming.to)) else []
    for place in (place for place in journal.places if place != state.writer):
        if not hears(site, place):
            found.append(f"The keepers of {place} do not answer {site.name}.")
        elif not hears_a_writer(site) and not _counts(site, place):
            found.append(f"The keepers of {place} have restarted since they last heard from {state.writer}.")
    if not found and not can_tell(site):
        found.append(f"Every keeper has stood still since it last heard from {state.writer}.")
    if not (standby := status.sites[arming.to]).ready:
        found.append(f"{arming.to} is not ready. {' '.join(standby.problems[:1])}".strip())
    if tables := sorted(set(status.unprotected_tables).difference(arming.leaves_behind)):
        found.append(f"It would leave behind all that was written to {', '.join(tables)}.")
    if not found:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LOOKING_S):
                found += readiness.sentences(await evidence.unmet_by_arming(site, arming, "last word"))
    return found


def _counts(site: Site, place: str) -> bool:
    """Whether most of its keepers are counting the writer's silence."""
    keepers = site.journal.places[place]
    tips = filter(None, map(site.journal.tips.get, keepers))
    return 2 * sum(tip.attentive or tip.stuck_s > _UNCOUNTED_S for tip in tips) > len(keepers)


async def standing(site: Site) -> tuple[Armed | None, Disarmed | None]:
    """While this site's database is silent, the journal's word stands."""
    arming = state.arming if (state := site.journal.state_if_known()) else Arming()
    if not arming.to:
        return None, None
    cause: Cause | None = arming.ended
    fired = None
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_LOOKING_S):
            if arming.is_armed and await is_held_back(site, arming):
                return None, None
            fired = await site.stores.casebook.operation(arming.failover)
    if fired and not cause:
        cause = "declined" if fired.outcome else "fired"
    if cause:
        return None, Disarmed(cause, fired.id if fired else None, fired.reason if fired else "")
    return Armed(
        arming.to, arming.after_s, arming.lose_at_most, arming.leaves_behind, arming.who, arming.operation
    ), None
