"""Repairs every open finding that can be repaired now. A controller runs it at the writing site."""

import contextlib
from collections.abc import Iterable

from siteswitch.operations.peer import await_peer, usable_peer
from siteswitch.operations.repair import open_count, repair_all
from siteswitch.operations.run import Ended, Run, counted
from siteswitch.operations.verify import verify_now
from siteswitch.protocol import cases
from siteswitch.protocol.journal import State
from siteswitch.runtime.faults import FAULTS


async def reconcile(run: Run, order: cases.Reconcile, begun_on: Iterable[str] = ()) -> Ended:
    """The counts also cover the operations whose findings the caller has `begun_on`."""
    site = run.site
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
    operations = {*begun_on, state.operation} - {""}
    if order.dry_run:
        left = await open_count(site)
        run.operation.counts = {"open": left}
        source = "both sites" if peer else f"{site.name} alone"
        ending = " What cannot be restored would be given up for good." if order.give_up_on else ""
        if order.give_up_on and not peer:
            ending += f" Nothing more would be kept for {site.peer_name}, which would have to rejoin."
        if not peer:
            ending += f" Lost writes, and files that never arrived, are only at {site.peer_name}."
        return Ended("done", f"It would try to repair {counted(left, 'open finding')} from {source}.{ending}")
    obstacle = await repair_all(run, peer, operations, give_up=bool(order.give_up_on))
    if peer:
        run.step(f"wait for {site.peer_name} to hold the repairs")
        with contextlib.suppress(*FAULTS):
            await run.colleagues.exchange()
            await await_peer(run, site.journal.tip.last)
    counts, left = await run.count(sorted(operations), by="state"), await open_count(site)
    conflicts = f" `conflicts list` has {counted(counts['conflict'], 'conflict')}." if counts.get("conflict") else ""
    if left:
        hint = f"Run `rejoin --site {site.peer_name}` when it is back, or" if not peer else "If their data is gone, run"
        next_step = f"{hint} `reconcile --give-up-on {site.peer_name}`."
        if obstacle and peer:
            next_step = f"Change the table, if only until the repair is done, and run `reconcile`: {obstacle}."
        if order.give_up_on and site.journal.state.alone:
            next_step = "A site that writes alone can remove no key. Run it again once a second place is back."
        return Ended("needs_attention", f"It leaves {counted(left, 'finding')} open.{conflicts}", next_step)
    return Ended("done", f"No finding is open.{conflicts}")


async def as_writer(run: Run) -> State:
    journal = run.site.journal
    if (await run.state()).writer == run.site.name:
        await journal.changed.until(lambda: not journal.state.failover, 300)
    if journal.state.writer != run.site.name or journal.state.failover:
        raise Ended("refused", "A switch or a failover came first.", "Run the same command again.")
    return journal.state
