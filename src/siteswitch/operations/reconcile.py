"""Repairs every open finding that can be repaired now. A controller runs it at the writing site."""

import contextlib
from functools import partial

from siteswitch.operations.peer import await_marks, await_peer, is_silent, usable_cells
from siteswitch.operations.repair import Repairs
from siteswitch.operations.report import await_report
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.verify import verify_now
from siteswitch.protocol import operations, quorum
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.messages.scribes import Covered, Recovered
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.tips import voting
from siteswitch.recovery.losses.accounts import recall_failover
from siteswitch.recovery.rejoin.deleted_rows import apply_deleted_rows, serves_deleted_rows
from siteswitch.replication.trust.watermarks import UNREACHABLE_S
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together

_EVICTED_S = 3.0
_KEEPERS_S = 1.0
_TRIES = 3
"""A database that fails whenever it is given work must not keep the operation going for ever."""


async def reconcile(
    run: Run, order: operations.Reconcile, repairs: Repairs | None = None, standings: tuple[str, ...] = ("member",)
) -> Ended:
    """`repairs` are those that the caller has made already. The other site is asked if it has one of the standings."""
    site = run.site
    if not run.operation.steps:
        run.step(operations.CHECK)
    if repairs is None:
        repairs = Repairs(run, (await as_writer(run, whole_report=bool(order.give_up_on)))[1])
    state = site.journal.state
    if order.give_up_on == site.name:
        next_step = f"If {site.peer_name}'s data is gone, name that site."
        raise Ended("refused", f"{site.name} is the writer, so it cannot be given up on.", next_step)
    if order.expect_silent and not run.operation.begun and run.colleagues.reachable(name := site.peer_name):
        raise Ended("refused", f"{name} has come back.", f"`rejoin --site {name}` recovers all that it still has.")
    gone = bool(order.give_up_on) and await _is_gone(run, state)
    if gone and not order.dry_run:
        await _abandon(run, repairs, state)  # First, since a database that has gone backwards waits for that site.
    recovering = site.journal.state
    if order.give_up_on and not order.dry_run:
        run.step("verify the stores")
        await verify_now(site)
    for tries_left in reversed(range(1 if order.give_up_on else _TRIES)):  # A store that is back is unverified.
        repairs.peer_cells = set() if gone else await usable_cells(run, standings)
        if order.dry_run:
            return await _rehearse(run, order, repairs, gone=gone)
        heard_all = bool(recovering.retained_at and repairs.peer_cells) and await _every_place_votes(run)
        await repairs.repair_all(give_up=bool(order.give_up_on))
        repairs.owed |= bool(state.uncovered and repairs.peer_cells)
        behind = await _hand_over(run, repairs) if repairs.owed or (repairs.peer_cells and repairs.operations) else ""
        ended = await _sum_up(run, order, repairs, state.operation, behind)
        if ended.outcome == "done" or not (tries_left and await _has_a_cell_come_back(run, repairs, standings)):
            break
    if run.operation.counts.get("conflict") and repairs.peer_cells and await serves_deleted_rows(site, state):
        ended = await _withhold_late(run, order, repairs, state)
    if order.give_up_on and (lost := run.operation.counts.get("given_up")):
        loss = f"The report lists {counted(lost, 'key')} as given up for good."
        ended = Ended(ended.outcome, f"{loss} {ended.happened}", ended.next_step)
    held_by_all = repairs.owed or site.journal.state.sites[site.peer_name].standing == "abandoned"
    if state.uncovered and held_by_all and ended.outcome == "done":
        covered = await site.journal.amend(Covered(site.name, state.uncovered))
        with contextlib.suppress(*FAULTS):  # A reader that has not heard only withholds some keys for longer.
            await site.journal.await_cleared(covered, state.voters, _EVICTED_S)
    if recovering.retained_at and await _has_recovered(run, repairs, recovering, gone=gone, heard_all=heard_all):
        await site.journal.amend(Recovered(site.name, recovering.retained_at))
    return ended


async def _has_recovered(run: Run, repairs: Repairs, state: State, *, gone: bool, heard_all: bool) -> bool:
    """Whether the keepers hold nothing more that the repair could use. Findings that are left open after it has asked
    both sites and every place are beyond their help, and must not fill their disks."""
    if state.failover or repairs.passed_over or not (gone or state.sites[run.site.peer_name].standing == "member"):
        return False
    if not run.operation.counts.get("open"):
        return True
    asked_all = heard_all and len(repairs.peer_cells) == len(run.site.stores.cells) and not repairs.failure
    return asked_all and await _every_place_votes(run)


async def _every_place_votes(run: Run) -> bool:
    journal = run.site.journal
    tips = await journal.ask(Peek(), _KEEPERS_S, lambda tips: quorum.is_every_place(journal.places, voting(tips)))
    return quorum.is_every_place(journal.places, voting(tips))


async def _has_a_cell_come_back(run: Run, repairs: Repairs, standings: tuple[str, ...]) -> bool:
    """An outcome gives the state now, and not a fault that has passed."""
    is_partial = 0 < len(repairs.peer_cells) < len(run.site.stores.cells)
    return await repairs.has_any_come_back() or (is_partial and await usable_cells(run, standings) > repairs.peer_cells)


async def _withhold_late(run: Run, order: operations.Reconcile, repairs: Repairs, state: State) -> Ended:
    """No conflict may leave a deleted row served. A restored database takes no transaction before its repair."""
    left = await persist(partial(apply_deleted_rows, run.site, state), UNREACHABLE_S)
    repairs.owed, repairs.all_ended_by = True, 0
    ended = await _sum_up(run, order, repairs, state.operation, await _hand_over(run, repairs))
    if not left or ended.outcome != "done":
        return ended
    happened = f"{counted(len(left), 'deleted row')} could not be taken out of the tables. {ended.happened}"
    return Ended("needs_attention", happened, "Mend what `check` names, then run `reconcile`.")


async def _is_gone(run: Run, state: State) -> bool:
    """Whether the order gives up the other site itself. A controller that takes it over gives up no more than the first
    would have, and nothing once the operator may have changed their mind."""
    site, operation = run.site, run.operation
    if run.resumed and await run.unattended_s() is None:
        why = "Its controller stopped, and nothing shows that the order still holds, so nothing more is given up."
        raise Ended("needs_attention", why, "Run the same command again if it does.")
    if not operation.answered and (state.sites[site.peer_name].standing != "member" or await is_silent(site)):
        return True
    operation.answered = site.peer_name
    return False


async def _abandon(run: Run, repairs: Repairs, state: State) -> None:
    """What a site that had begun to rejoin can still give is taken first."""
    if losses_are_final(state, run.site.peer_name) and (cells := await usable_cells(run, ("rejoining",))):
        repairs.peer_cells = cells
        await repairs.repair_all(only_with_peer=True)
    await run.set_peer_standing("abandoned", state)


async def _rehearse(run: Run, order: operations.Reconcile, repairs: Repairs, *, gone: bool) -> Ended:
    site, peer, left = run.site, bool(repairs.peer_cells), (await repairs.count())["open"]
    run.operation.counts = {"open": left}
    source = "both sites" if peer else f"{site.name} alone"
    ending = " What cannot be restored would be given up for good." if order.give_up_on else ""
    if order.give_up_on and left:
        lost = sum(repairs.lost_by_cell.values())
        lacking = {"the latest write": lost, "the body or a listed file": left - lost}
        causes = " and ".join(f"{count:,} for want of {what}" for what, count in lacking.items() if count)
        ending += f" Up to {counted(left, 'key')} would be rolled back, removed or left with a dead link: {causes}."
    if gone:
        ending += f" Nothing more would be kept for {site.peer_name}, which would have to rejoin."
    if not peer:
        ending += f" Lost writes, and files that never arrived, are only at {site.peer_name}."
    happened = f"It would try to repair {counted(left, 'open finding')} from {source}.{ending}"
    if order.give_up_on:
        run.operation.site_silent = not run.colleagues.reachable(site.peer_name)
    away = site.journal.state.sites[site.peer_name].standing != "member"
    if away and run.colleagues.reachable(name := site.peer_name):
        happened = f"{name} answers: run `rejoin --site {name}` first, which recovers all that it still has. {happened}"
    return Ended("done", f"{happened} {_passed_over(repairs)}".strip())


async def _hand_over(run: Run, repairs: Repairs) -> str:
    """Waits until the other site holds the repairs, or says why it does not."""
    site = run.site
    run.step(f"wait for {site.peer_name} to hold the repairs")

    async def exchange() -> None:
        with contextlib.suppress(*FAULTS):
            await run.colleagues.exchange()

    cells = (set(range(len(site.stores.cells))) if repairs.owed else repairs.peer_cells) - repairs.passed_over.keys()
    try:
        if repairs.all_ended_by:  # The clients' writes since then are no repairs.
            repairs.written_through = repairs.all_ended_by
        elif repairs.owed:
            await site.journal.survey()
            repairs.written_through = site.journal.tip.last
        await together([exchange(), await_peer(run, repairs.written_through, cells)])
    except FAULTS as error:
        return f" {site.peer_name} does not hold the repairs yet, and cannot serve those keys: {error}."
    with contextlib.suppress(*FAULTS):  # A site serves without its cache.
        await await_marks(site, repairs.written_through, _EVICTED_S, ("cache",), cells=cells)
    return ""


async def _sum_up(run: Run, order: operations.Reconcile, repairs: Repairs, moved_by: str, behind: str) -> Ended:
    site, peer = run.site, len(repairs.peer_cells) == len(run.site.stores.cells)
    counts = await repairs.count(sorted({*repairs.operations, moved_by} - {""}))
    # Another run may have begun on other operations' findings, so what still needs someone is counted for them all.
    every = await repairs.count()
    left, waiting = every["open"], every["conflict"]
    run.operation.counts = {name: n for name, n in {**counts, "open": left, "conflict": waiting}.items() if n}
    conflicts = f" {_to_choose(waiting)}" if waiting else ""
    repairs.passed_over = repairs.unlisted | repairs.passed_over
    if repairs.passed_over:
        others = f"The other shards have {counted(left, 'finding')} left open."
        happened = (
            f"{_passed_over(repairs)} {others}"
            if repairs.passed_over.keys() != set(range(len(site.stores.cells)))
            else _passed_over(repairs)
        )
        return Ended("needs_attention", happened + behind, "Mend what `check` names, then run the same command again.")
    if left:
        hint = f"Run `rejoin --site {site.peer_name}` when it is back, or" if not peer else "If their data is gone, run"
        next_step = f"{hint} `reconcile --give-up-on {site.peer_name}`."
        if not peer and site.journal.state.sites[site.peer_name].standing == "member" and order.give_up_on:
            unasked = f"{site.peer_name} answers, but could not be asked for them, so they were not given up."
            next_step = f"{unasked} Mend what `check` names, or stop all of it, then run the same command again."
        elif order.give_up_on and repairs.failure:
            next_step = "Nothing is given up for a failure. Run the same command again."
        if peer and (tables := site.stores.tables()) and (misfit := (await tables.standing()).misfit):
            obstacle = f"at {site.name}, {misfit}"
            next_step = f"Change the table, if only until the repair is done, and run `reconcile`: {obstacle}."
        if order.give_up_on and site.journal.state.alone:
            next_step = "A site that writes alone can remove no key. Run it again once a second place is back."
        failure = repairs.failure and f" The last failure was: {repairs.failure}."
        return Ended(
            "needs_attention", f"It leaves {counted(left, 'finding')} open.{failure}{conflicts}{behind}", next_step
        )
    if behind:
        return Ended("needs_attention", f"{what_remains(waiting)}{behind}", "Run `check`, then watch `status`.")
    return Ended("done", what_remains(waiting))


def _passed_over(repairs: Repairs) -> str:
    if not repairs.passed_over:
        return ""
    (cell, why), *others = sorted(repairs.passed_over.items())
    more = f" Nor can {counted(len(others), 'other shard')}." if others else ""
    return f"For now, {shard_name(cell)} cannot be repaired: {why}.{more}"


def what_remains(conflicts: int) -> str:
    """Once the repair has nothing more to do."""
    return f"The repair is finished, but for conflicts. {_to_choose(conflicts)}" if conflicts else "No finding is open."


def _to_choose(conflicts: int) -> str:
    return f"`conflicts list` has {counted(conflicts, 'conflict')}, where you must choose which write to keep."


def losses_are_final(state: State, peer: str) -> bool:
    """Otherwise only the other site's return settles which writes are lost, and what lies beneath them."""
    return not state.voids and not state.sites[peer].overcollected


async def as_writer(run: Run, *, whole_report: bool = False) -> tuple[State, set[int]]:
    """Also returns the cells whose part of a failover's report is still missing."""
    site, journal, unreported = run.site, run.site.journal, set[int]()
    if (await run.state()).writer == site.name:
        await await_report(site, 300)
    if journal.state.writer == site.name and (pending := journal.state.failover):
        failover = await site.stores.casebook.operation(pending.operation)
        unreported = {*pending.waiting, *(failover.unchecked if failover else ())}
        answered = (
            pending.promoted and failover and failover.outcome and losses_are_final(journal.state, site.peer_name)
        )
        if whole_report or not answered or len(unreported) in (0, len(site.stores.cells)):
            why = f"The report of failover {pending.operation} is not finished."
            raise Ended("refused", why, "Mend what `check` names, then run the same command again.")
    if journal.state.writer != site.name:
        raise Ended("refused", "A switch or a failover came first.", "Run the same command again.")
    await recall_failover(site)
    return journal.state, unreported
