"""Repairs every open finding that can be repaired now. A controller runs it at the writing site."""

import contextlib

from siteswitch.operations.peer import await_peer, usable_peer
from siteswitch.operations.repair import Repairs, count_in_state
from siteswitch.operations.report import await_report
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.verify import verify_now
from siteswitch.protocol import cases
from siteswitch.protocol.journal import State
from siteswitch.runtime.faults import FAULTS


async def reconcile(run: Run, order: cases.Reconcile, repairs: Repairs | None = None) -> Ended:
    """`repairs` are those that the caller has made already."""
    site, repairs = run.site, repairs or Repairs(run)
    if not run.operation.steps:
        run.step(cases.CHECK)
    state = await as_writer(run)
    if order.give_up_on == site.name:
        next_step = f"If {site.peer_name}'s data is gone, name that site."
        return Ended("refused", f"{site.name} is the writer, so it cannot be given up on.", next_step)
    if order.give_up_on and not order.dry_run:
        run.step("verify the stores")
        await verify_now(site)
    peer = await usable_peer(run)
    if order.give_up_on and not peer and not order.dry_run:
        await run.set_peer_standing("abandoned", state)
    if order.dry_run:
        left = await count_in_state(site, "open")
        run.operation.counts = {"open": left}
        source = "both sites" if peer else f"{site.name} alone"
        ending = " What cannot be restored would be given up for good." if order.give_up_on else ""
        if order.give_up_on and not peer:
            ending += f" Nothing more would be kept for {site.peer_name}, which would have to rejoin."
        if not peer:
            ending += f" Lost writes, and files that never arrived, are only at {site.peer_name}."
        return Ended("done", f"It would try to repair {counted(left, 'open finding')} from {source}.{ending}")
    await repairs.repair_all(with_peer=peer is not None, give_up=bool(order.give_up_on))
    behind = ""
    if peer:
        run.step(f"wait for {site.peer_name} to hold the repairs")
        with contextlib.suppress(*FAULTS):
            await run.colleagues.exchange()
        try:
            await await_peer(run, repairs.written_through, patient=True)
        except FAULTS as error:
            behind = f" {site.peer_name} does not hold the repairs yet, and cannot serve those keys: {error}."
    counts = await run.count(sorted({*repairs.operations, state.operation} - {""}), by="state")
    # Another run may have begun on other operations' findings, so what still needs someone is counted for them all.
    left, waiting = await count_in_state(site, "open"), await count_in_state(site, "conflict")
    run.operation.counts = {name: n for name, n in (counts | {"open": left, "conflict": waiting}).items() if n}
    conflicts = f" `conflicts list` has {counted(waiting, 'conflict')}." if waiting else ""
    if left:
        hint = f"Run `rejoin --site {site.peer_name}` when it is back, or" if not peer else "If their data is gone, run"
        next_step = f"{hint} `reconcile --give-up-on {site.peer_name}`."
        if peer and (tables := site.stores.tables()) and (misfit := (await tables.standing()).misfit):
            obstacle = f"at {site.name}, {misfit}"
            next_step = f"Change the table, if only until the repair is done, and run `reconcile`: {obstacle}."
        if order.give_up_on and site.journal.state.alone:
            next_step = "A site that writes alone can remove no key. Run it again once a second place is back."
        return Ended("needs_attention", f"It leaves {counted(left, 'finding')} open.{conflicts}{behind}", next_step)
    if behind:
        return Ended("needs_attention", f"No finding is open.{conflicts}{behind}", "Run `check`, then watch `status`.")
    return Ended("done", f"No finding is open.{conflicts}")


async def as_writer(run: Run) -> State:
    journal = run.site.journal
    if (await run.state()).writer == run.site.name:
        await await_report(run.site, 300)
    if journal.state.writer == run.site.name and (pending := journal.state.failover):
        why = f"The report of failover {pending.operation} is not finished."
        raise Ended("refused", why, "Mend what `check` names, then run the same command again.")
    if journal.state.writer != run.site.name:
        raise Ended("refused", "A switch or a failover came first.", "Run the same command again.")
    return journal.state
