"""Which operation carries out which order, and how it ends when it cannot go on."""

import asyncio
import contextlib
import logging
from functools import partial

from siteswitch.controller import hooks
from siteswitch.operations import arming, conflicts, lost_target, places, turns, upgrade
from siteswitch.operations.abort import abort
from siteswitch.operations.audit import audit
from siteswitch.operations.backups import lost_journal
from siteswitch.operations.failover import failover
from siteswitch.operations.moves import expect_epoch
from siteswitch.operations.reconcile import reconcile
from siteswitch.operations.rehearse import rehearse
from siteswitch.operations.rejoin import rejoin
from siteswitch.operations.rekey import rekey
from siteswitch.operations.run import Ended, Run
from siteswitch.operations.status.gathering import Observer
from siteswitch.operations.switch import switch
from siteswitch.protocol import operations
from siteswitch.runtime.faults import FAULTS, in_plain_words

log = logging.getLogger(__name__)


async def perform(run: Run, observer: Observer, repairing: asyncio.Lock) -> Ended:
    """Repairs take turns, by holding `repairing`."""
    order = run.operation.order
    try:
        accepted = isinstance(order, operations.Failover) and order.accept_backup
        if not accepted and (lost := await lost_journal(run.site)):
            return Ended("refused", lost.problem, lost.fix)
        named = (getattr(order, field, None) for field in ("to", "site", "give_up_on"))
        if run.site.journal.members.listed.has_spares and not run.site.journal.state_if_known():
            await run.site.journal.survey()
            if not (accepted or run.operation.begun or run.site.journal.state_if_known()):
                return Ended(
                    "refused", "No keeper answers with an epoch, so nothing says who has a seat.", "See `check`."
                )
        if stranger := next((name for name in named if name and name not in run.site.config.sites), None):
            outcome: operations.Outcome = "unknown" if run.operation.begun else "refused"
            return Ended(outcome, f"{stranger} has no seat.", "See `status`. `place replace` gives a site one.")
        match order:
            case operations.Switch() if order.to != run.site.name:
                return await lost_target.end(run, hooks.fire)
            case operations.Switch():
                return await switch(run, order, observer, hooks.fire)
            case operations.Rehearse():
                return await rehearse(run, order, observer, hooks.fire)
            case operations.Failover():
                return await failover(run, order, observer, partial(hooks.before, run))
            case operations.Arm():
                return await arming.arm(run, order, observer)
            case operations.Disarm():
                return await arming.disarm(run, order)
            case operations.Abort():
                return await abort(run)
            case operations.Audit():
                return await audit(run, order)
            case operations.Rekey():
                return await rekey(run, order)
            case operations.Upgrade():
                return await upgrade.finish(run, order, observer.jobs)
            case operations.Adopt():
                return Ended("refused", "Only the command `adopt` can do that.")
            case operations.Resolve():
                return await conflicts.resolve(run, order)
        if isinstance(order, operations.Rejoin) and (joined := await turns.join_earlier_rejoin(run, order)):
            return joined
        async with contextlib.nullcontext() if order.dry_run else repairing:
            if isinstance(order, operations.AnyPlace):
                return await places.carry_out(run, order)
            if isinstance(order, operations.Rejoin):
                return await rejoin(run, order)
            if order.expect_epoch is not None and not run.operation.begun:
                expect_epoch(await run.state(), order.expect_epoch)
            return await reconcile(run, order)
    except Ended as ending:
        return ending
    except Exception as error:
        if not isinstance(error, FAULTS):
            log.exception("an operation failed", extra={"operation": run.operation.id})
        why = in_plain_words(error) if isinstance(error, FAULTS) else "the controller hit a bug, which its log shows"
        begun = run.operation.begun
        next_step = "Run `check`, then the same command again: it carries on from where it stopped."
        return Ended("needs_attention" if begun else "refused", f"It could not go on: {why}.", next_step)
