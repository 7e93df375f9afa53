"""`place add`, `place replace` and `place remove`. A controller runs them at the writer, whose scribe decides.

Each looks at the journal first, so an order that is given again, or taken over, carries on from where it stands.
"""

import asyncio
import contextlib

from siteswitch.adoption.buckets.first_copies import unfinished_copies
from siteswitch.auditor.probes import LONGEST_S
from siteswitch.config import ConfigError, Place
from siteswitch.config.fingerprint import shared_settings
from siteswitch.operations import rekey
from siteswitch.operations.evidence import guards_at
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.status.guest import ask_guest, follows_journal
from siteswitch.protocol import operations, quorum, readiness, seats
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.readiness import Process
from siteswitch.protocol.messages.seats import Invite, Retire, Trade
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, in_plain_words
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.guest import COMPARING
from siteswitch.site.introspection import describe
from siteswitch.site.trials import Part, attempt, parts_of, try_read
from siteswitch.stores.sharded import Stores

_REREAD_S = 8.0
"""A process reads its changed file within this time, and a guard says so."""
_SETTLING_S = 5.0
_COMPARING_S = 30.0
"""A small site ends its comparison within this time, so an order that follows an audit need not be repeated."""
_TRADE_S = 40.0
_HEARD_S = 1.5
"""A retired site that is running stops taking the writer's keys within this time."""
_AGAIN_S = 0.3
_SHOWN = 5


async def carry_out(run: Run, order: operations.AnyPlace) -> Ended:
    run.step(operations.CHECK)
    if (await run.state()).writer != run.site.name:
        outcome: operations.Outcome = "unknown" if run.operation.begun else "refused"
        return Ended(outcome, "The writer has moved.", "Run the same command again.")
    match order:
        case operations.PlaceAdd():
            return await _add(run, order)
        case operations.PlaceReplace():
            return await (_resume_replacing if run.operation.begun else _replace)(run, order)
        case operations.PlaceRemove():
            return await _remove(run, order)


def _seating(site: Site, state: State) -> seats.Seating:
    return seats.seating(state, site.journal.members.listed)


def _refuse_for(why: str) -> None:
    if why:
        raise Ended("refused", why)


async def _add(run: Run, order: operations.PlaceAdd) -> Ended:
    site, name = run.site, order.place
    await site.journal.changed.until(lambda: name in site.config.whole.places, _REREAD_S / 4)
    state = await run.state()
    if name in (now := _seating(site, state)).seated:
        return Ended("done", f"{name} has a seat already.")
    _refuse_for(seats.why_not_invite(state, now, name, site.journal.members.listed))
    await _expect_listed_everywhere(run, name)
    if order.dry_run:
        return Ended("done", f"{name} would be the guest.")
    run.step("invite")
    await _await_safe(run, await site.journal.amend(Invite(name, order.mbit)))
    leaver = site.peer_name if name in site.config.whole.sites else now.witness
    next_step = f"Once `status` shows that it is ready, run `place replace {leaver} --with {name}`."
    return Ended("done", f"{name} is the guest, and is being filled.", next_step)


async def _resume_replacing(run: Run, order: operations.PlaceReplace) -> Ended:
    """Its first controller may have shared the seat, so this one cannot say that nothing has changed."""
    try:
        return await _replace(run, order)
    except Ended as ending:
        if ending.outcome != "refused":
            raise
        return Ended("aborted", f"The trade was broken off. {ending.happened}", ending.next_step)


async def _replace(run: Run, order: operations.PlaceReplace) -> Ended:
    site, old, new = run.site, order.place, order.by
    state = await _await_unshared(run)
    done = Ended("done", f"{new} has the seat of {old}.", f"Run `place remove {old}` once you need no way back.")
    if new in (now := _seating(site, state)).seated and old in (now.guest, *now.retired):
        await _await_known(run, state)
        return done
    _refuse_for(seats.why_not_trade(state, now, old, new))
    await _expect_listed_everywhere(run, new)
    for place in (*(name for name in now.seated if name != old), new):
        if not await site.journal.changed.until(lambda at=place: follows_journal(site, at), _SETTLING_S):  # type: ignore[misc]
            raise Ended("refused", f"The keepers of {place} do not follow the journal.", "Start them. See `check`.")
    if old in now.sites:
        await _expect_secrets(site, old, new)
        await _expect_whole(run, new)
        await _expect_logins(site, new)
    if order.dry_run:
        return Ended("done", f"{new} would take the seat of {old}, which would be the guest. No write would wait.")
    run.step("share the seat")
    asked_at = await _await_safe(run, await site.journal.amend(Trade(old, new, state.operation)))

    def has_begun() -> bool:
        return max(site.journal.state.seats.changed_at, site.journal.state.opened) >= asked_at

    await site.journal.changed.until(has_begun, _TRADE_S)
    await _await_known(run, state := await _await_unshared(run))
    if new in _seating(site, state).seated:
        return done
    why = seats.why_not_trade(state, _seating(site, state), old, new)
    why = why or "The two sites that were to remain did not catch up in time, or the scribe changed."
    return Ended("aborted", f"{old} keeps its seat. {why}", "See `status`, and run the same command again.")


async def _remove(run: Run, order: operations.PlaceRemove) -> Ended:
    site, name = run.site, order.place
    _refuse_for(seats.why_not_retire(_seating(site, await _await_unshared(run)), name))
    if order.dry_run:
        return Ended("done", f"{name} would be retired for good, and its name could never be used again.")
    run.step("retire")
    await _await_safe(run, await site.journal.amend(Retire(name)))
    await asyncio.sleep(_HEARD_S)
    next_step = f"Stop its machines, and take `places.{name}` out of every file."
    was_site = name not in site.config.whole.places or name in site.config.whole.sites
    if was_site and (why := rekey.why_not(site, await run.state())):
        why = f"{name} is retired, but it knows the sealing keys. {why}"
        return Ended("needs_attention", why, f"Run `rejoin --site {site.peer_name}`, and then this again.")
    if was_site:
        await rekey.replace_keys(run)
    try:
        await _stop_replicating_to(site, name)
    except FAULTS as error:
        why = f"{name} is retired, but the content store may still replicate to it: {in_plain_words(error)}."
        return Ended("needs_attention", why, "Run this again, or take it out of the keyspace with ALTER KEYSPACE.")
    return Ended("done", f"{name} is retired.", next_step)


async def _stop_replicating_to(site: Site, name: str) -> None:
    """A Cassandra cluster that spanned two sites would go on sending every page to the one that has left."""
    content = place.content if (place := site.config.whole.places.get(name)) else None
    in_use = [at.content.datacenter for at in site.config.places.values() if at.content]
    for stores in (site.stores, site.peer) if content and content.datacenter not in in_use else ():
        if content and (stop := getattr(stores.bodies.get("content"), "stop_replicating_to", None)):
            await stop(content.datacenter)


async def _await_safe(run: Run, version: Version) -> Version:
    """So that `status` shows it by the time that the command has returned."""
    if not version:
        raise Ended("refused", "The places, or the writer, changed meanwhile.", "See `status`.")
    await run.site.journal.changed.until(lambda: run.site.journal.tip.last >= version, _SETTLING_S)
    return version


async def _await_unshared(run: Run) -> State:
    journal = run.site.journal
    if not await journal.changed.until(lambda: not quorum.is_shared(journal.state.voters), _TRADE_S):
        raise Ended("needs_attention", "A seat is still shared, since too few places answer.", "See `status`.")
    return journal.state


async def _await_known(run: Run, state: State) -> None:
    """Until a change is safe, a later scribe may yet undo it."""
    journal, changed_at = run.site.journal, state.seats.changed_at
    is_safe = await journal.changed.until(lambda: journal.tip.safe >= changed_at, _TRADE_S)
    if not is_safe or journal.state.seats.changed_at != changed_at:
        raise Ended("needs_attention", "The change of seats has not become safe.", "Run the same command again.")
    await journal.await_cleared(changed_at, state.voters, _TRADE_S)


async def _expect_secrets(site: Site, old: str, new: str) -> None:
    """The writer's processes log in to a guest's stores only once it has a seat. Each has just the secrets that it
    uses, so it needs those of the new site that it has of the old."""
    for process in await running(site):
        for store, secret in process.lacks.get(new, {}).items():
            if process.place == site.name and process.role != "keeper" and store not in process.lacks.get(old, {}):
                why = f"{process.name} lacks {secret}, for `places.{new}.{store}`."
                raise Ended("refused", why, f"Give it to {site.name}'s processes. A variable needs a restart.")


async def _expect_logins(site: Site, new: str) -> None:
    """The guest tries its stores with its own secrets and addresses, which says nothing of the writer's."""
    if not site.visit:
        return
    stores = Stores(theirs := site.visit(new))

    async def log_in(part: Part) -> None:
        with contextlib.suppress(ConfigError):  # This process has no use for a secret that it still lacks.
            await try_read(stores, part, None)

    try:
        parts = parts_of(stores).values()
        found = await together(attempt(f"{new} {part.name}", "login", log_in(part), LONGEST_S) for part in parts)
    finally:
        site.tasks.spawn(theirs.close())
    if problems := [problem for some in found for problem in some]:
        why = f"{site.name} cannot use the stores of {new}. {readiness.summary(problems)}"
        raise Ended("refused", why, f"Correct `places.{new}` and its secrets at {site.name}.")


async def _expect_whole(run: Run, name: str) -> None:
    site, began = run.site, clock.now()
    if why := await unfinished_copies(site):
        raise Ended("refused", why, "Run `adopt`, or take a bucket that has been given back out of `adopt.buckets`.")
    counts = await site.stores.casebook.counts()
    if lines := sum(number for (_, state), number in counts.items() if state == "open"):
        why = f"The standby may hold the only data for {counted(lines, 'open finding')}."
        raise Ended("refused", why, "Run `reconcile` first.")
    while not (told := await ask_guest(site, name, thoroughly=True)).ready:
        if clock.now() - began > (_COMPARING_S if told.problems == [COMPARING] else _SETTLING_S):
            fix = told.fixes.get(told.problems[0], "") if told.problems else ""
            raise Ended("refused", " ".join([f"{name} is not ready.", *told.problems[:_SHOWN]]), fix)
        await asyncio.sleep(_AGAIN_S)


async def _expect_listed_everywhere(run: Run, name: str) -> None:
    """A process that did not know where the newcomer is would take it for silent."""
    site, key, deadline = run.site, f"places.{name}", clock.now() + _REREAD_S
    wanted = shared_settings(site.config).get(key)
    while unaware := [process.name for process in await running(site) if process.shared.get(key) != wanted]:
        if clock.now() > deadline:
            some = some_of(unaware)
            raise Ended("refused", f"`{key}` is missing or different in the file of {some}.", "Give them this one's.")
        await asyncio.sleep(_AGAIN_S)


def some_of(names: list[str]) -> str:
    return ", ".join(names[:_SHOWN]) + (" and others" if names[_SHOWN:] else "")


def _places_of(site: Site, *, with_guest: bool) -> dict[str, Place]:
    guest = site.journal.members.seating.guest if with_guest else ""
    return {name: place for name, place in site.config.whole.places.items() if name in (*site.config.places, guest)}


def nodes_of(site: Site, *, with_guest: bool) -> list[str]:
    places = _places_of(site, with_guest=with_guest).values()
    return [name for place in places for nodes in place.nodes().values() for name in nodes]


async def running_nodes(site: Site, *, with_guest: bool) -> list[Process]:
    asked = (describe(site.network, site.config.whole, node, {}) for node in nodes_of(site, with_guest=with_guest))
    return [node for node in await together(asked) if isinstance(node, Process)]


async def running(site: Site) -> list[Process]:
    """Every node and guard that answers, at the places that have seats. The place that is replaced may be lost."""
    nodes, guards = await asyncio.gather(
        running_nodes(site, with_guest=False), together(guards_at(site, name) for name in site.config.sites)
    )
    return [*nodes, *(one for some in guards for one in some or ())]
