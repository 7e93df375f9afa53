"""Slow is not dead: on a thin link work takes longer, and its bytes stay within a small multiple of the backlog."""

import asyncio
import os
from dataclasses import replace
from functools import partial

import pytest
from steps import until
from test_carried import CARRYING, offences

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.messages.keepers import Append
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.scribe import term
from siteswitch.scribe.followers import Follower

SCRIBE, WITNESS = "east-scribe-0", "witness-keeper-0"
THIN_BYTES_PER_S, INTENT_BYTES = 100_000, 10_000


async def burst(count, scene):
    world, links = scene.world, scene.world.links
    links.bytes_per_s, before = THIN_BYTES_PER_S, links.bytes_sent["east", "witness"]
    intents = [Intent(("page", f"Burst-{n}"), 0, sealed_actor=os.urandom(INTENT_BYTES)) for n in range(count)]
    await world.ask(SCRIBE, world.services[SCRIBE].handle(Intend(intents)), 5)
    await asyncio.sleep(3 * count * INTENT_BYTES / THIN_BYTES_PER_S)
    try:
        assert (await scene.put()).outcome == "acknowledged"
        assert links.bytes_sent["east", "witness"] - before < 3 * count * INTENT_BYTES
    finally:
        links.bytes_per_s = 0


@pytest.mark.parametrize("count", [50, 500])
def test_writes_come_back_once_a_burst_has_crossed(count):
    assert offences(partial(burst, count)) == []


def test_they_do_not_if_a_call_is_given_up_by_the_clock(monkeypatch):
    monkeypatch.setattr(term, "WHILE_ALIVE_S", 2.0)
    with pytest.raises(AssertionError):
        offences(partial(burst, 50))


async def answer_from_a_lost_disk(scene):
    world, released, answered = scene.world, asyncio.Event(), []
    office = world.services[SCRIBE]._office

    async def hold(node, message, real):
        if node == WITNESS and len(answered) < 5:
            answered.append(reply := await real())
            await released.wait()
            return reply
        await (released if node.startswith("east") else ended).wait()
        return await real()

    ended = asyncio.Event()
    scene.intercept(Append, hold)
    try:
        await until(lambda: len(answered) >= 5)
        await scene.faults.replace_disk(WITNESS)
        await until(lambda: getattr(world.services.get(WITNESS), "_checked", False))
        released.set()
        await asyncio.sleep(0.05)
        ends = sorted(disk.last().version for disk in world.disks.values())
        assert office.term.safe <= ends[-2]
    finally:
        ended.set()


def test_a_late_answer_makes_nothing_safe_since_its_disk_may_be_gone(monkeypatch):
    assert offences(answer_from_a_lost_disk, replace(CARRYING, carry_bytes=0)) == []
    monkeypatch.setattr(Follower, "counts", lambda *_: True)
    with pytest.raises(AssertionError):
        offences(answer_from_a_lost_disk, replace(CARRYING, carry_bytes=0))
