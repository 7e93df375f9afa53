"""An open bug, in which a write is judged without the evidence that would show what became of it."""

import asyncio
import contextlib
from dataclasses import replace

import pytest
from steps import holds

from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import PAGE, Stage


async def resend_after_an_incomplete_report(world, clients, faults, operator):
    stage, change = Stage(world, clients, faults, operator), replace(clients.new_put(PAGE), idempotent=True)
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(2)
            await stage.fail_over("east")
            assert (await clients.write(change, "east")).outcome == "acknowledged"
            later.enter_context(faults.stopped("east"))
        await asyncio.sleep(2)
        await stage.fail_over("west")
        edit = await stage.put(PAGE, "west")
        assert edit.outcome == "acknowledged"
        await clients.write(change, "west", resend=True)
        return (await clients.read(PAGE, "west")).found.version == edit.version


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="The new site has never heard of the first try.")
def test_a_resend_after_an_incomplete_report_overwrites_no_later_edit():
    assert holds(resend_after_an_incomplete_report, Layout(witness=False))
