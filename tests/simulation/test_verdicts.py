"""Dry runs, prompts and `status` say what would happen, and why."""

import asyncio
import errno
import os
from unittest.mock import patch

import pytest
from steps import FILE, write

from siteswitch.payload import Payload
from siteswitch.protocol.operations import Audit, Reconcile, Switch
from siteswitch.replication import transfer
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def rehearse_too_short_a_pause(world, clients, faults, operator):
    await asyncio.sleep(10)
    outcomes = [(await operator.order(Switch("west", 0.3, dry_run=dry_run))).outcome for dry_run in (True, False)]
    assert outcomes == ["refused", "aborted"]


async def reuse_an_id_for_a_dry_run(world, clients, faults, operator):
    audit = await operator.order(Audit())
    await asyncio.sleep(2)
    start = world.services["west-controller-0"].start(audit.id, Switch("west", dry_run=True), "", only_copy=False)
    assert (await world.ask("west-controller-0", start, 5)).order == audit.order


async def give_up_after_the_epoch_has_changed(world, clients, faults, operator):
    shown = await operator.order(Reconcile(give_up_on="west", dry_run=True))
    for site in ("west", "east"):
        assert (await operator.order(Switch(site))).outcome == "done"
    refusal = await operator.order(Reconcile(give_up_on="west", expect_epoch=shown.epoch))
    assert (refusal.outcome, "The epoch is" in refusal.reason) == ("refused", True)


async def have_no_room_for_a_temporary_file(world, clients, faults, operator):
    async def no_room(chunks):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with patch.object(Payload, "gather", no_room), patch.object(transfer, "_PIECE_BYTES", 1):
        await write(clients, FILE)
        await asyncio.sleep(10)
        status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
    assert "no space left on device" in status.sites["west"].note


@pytest.mark.parametrize(
    "script",
    [
        rehearse_too_short_a_pause,
        reuse_an_id_for_a_dry_run,
        give_up_after_the_epoch_has_changed,
        have_no_room_for_a_temporary_file,
    ],
)
def test_the_answer_is_true(script):
    assert run_script(script, Layout(), 0).offences == []
