"""Slow is not dead: on a thin link work takes longer, and its bytes stay within a small multiple of the backlog."""

import asyncio
import os
import random
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from steps import PAGE, holds, until, write
from test_carried import CARRYING, offences
from test_transactions import is_whole_or_absent, miss_a_transaction_that_deletes

from siteswitch.controller.controller import Controller
from siteswitch.journal.keeper import Keeper
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.messages.controllers import Changes
from siteswitch.protocol.messages.keepers import Append, Read
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.recovery.report import carried
from siteswitch.scribe import term
from siteswitch.scribe.followers import Follower
from siteswitch_lab.simulation.clients import Change
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import MemoryRows

SCRIBE, WITNESS = "east-scribe-0", "witness-keeper-0"
THIN_BYTES_PER_S, INTENT_BYTES, FILE_BYTES = 200_000, 10_000, 200_000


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


@pytest.mark.parametrize("count", [100, 1000])
def test_writes_come_back_once_a_burst_has_crossed(count):
    assert offences(partial(burst, count)) == []


def test_they_do_not_if_a_call_is_given_up_by_the_clock(monkeypatch):
    monkeypatch.setattr(term, "WHILE_ALIVE_S", 2.0)
    with pytest.raises(AssertionError):
        offences(partial(burst, 100))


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


class Photograph(Change):
    @property
    def body(self):
        return random.Random(self.number).randbytes(FILE_BYTES)


async def fail_over_behind(count, scene):
    """The standby has been away, so only the witness has the files. They take `count` seconds to cross."""
    world, links, faults, clients = scene.world, scene.world.links, scene.faults, scene.clients
    scene.operator.repairs_at_once, keys = True, [("media", f"Photograph-{n}") for n in range(count)]
    with faults.isolated("west"), faults.lagging("rows", 1000), faults.lagging("blobs", 1000):
        await asyncio.sleep(4)
        for key in keys:
            assert (await clients.write(Photograph(clients.new_put(key).number, key), "east")).carried
        scene.ending.enter_context(faults.stopped("east"))
        links.bytes_per_s, before = THIN_BYTES_PER_S, links.bytes_sent["witness", "west"]
    await asyncio.sleep(4)
    failover = await scene.operator.order(Failover("west"), 300)
    assert (failover.outcome, failover.complete) == ("done", True), failover.reason
    assert failover.writes_open_seconds < 20 and failover.seconds < 60
    lines = [line for line in world.storage.sites["west"].findings() if line.finding != "stale"]
    assert all("still arriving" in line.note for line in lines) and bool(lines) == (count > 50)
    await asyncio.sleep(1.2 * count)
    assert {(await clients.read(key, "west")).outcome for key in keys} == {"found"}
    assert not [line for line in world.storage.sites["west"].findings() if line.state == "open"]
    assert links.bytes_sent["witness", "west"] - before < 1.25 * count * FILE_BYTES + 10_000_000  # Some is cut off.
    before = links.bytes_sent["west", "east"]
    scene.ending.close()
    await asyncio.sleep(15)  # Its keeper fetches the entries that it has missed.
    rejoin = await scene.operator.order(Rejoin("east"), 300)
    assert rejoin.outcome == "done", rejoin.reason
    assert links.bytes_sent["west", "east"] - before < 3_000_000
    links.bytes_per_s = 0
    ever = [line for site in world.storage.sites.values() for line in site.findings(each=True)]
    assert {(line.operation, line.version) for line in ever if line.finding == "dangling"} == {
        (failover.id, line.version) for line in lines
    }


@pytest.mark.parametrize("count", [8, 80])
def test_a_failover_opens_and_reports_in_time_whatever_the_keepers_hold(count, monkeypatch):
    monkeypatch.setattr(carried, "_FETCHING_S", 20)
    found = offences(partial(fail_over_behind, count), replace(CARRYING, carry_bytes=ALL))
    # The judge takes any line of a carried put for an offence. The script has checked that each was still arriving.
    assert [offence for offence in found if count < 50 or not offence[1].endswith("and yet lacked its body")] == []


async def ask_while_nothing_is_safe(scene):
    async def delay(node, message, real):
        await asyncio.sleep(0 if node.startswith("east") else 3)
        return await real()

    scene.intercept(Append, delay)
    await asyncio.sleep(6)
    assert (await scene.status()).writes == "down"
    scene.ending.close()
    await asyncio.sleep(4)
    assert (await scene.status()).writes == "up"


def test_status_says_that_writes_are_down_while_the_scribe_makes_nothing_safe():
    assert offences(ask_while_nothing_is_safe) == []


async def rejoin_after_a_forced_failover(world, *cast):
    assert await miss_a_transaction_that_deletes(is_whole_or_absent, world, *cast)
    assert world.state().sites["east"].standing == "member"
    assert {line.state for line in world.storage.sites["east"].findings()} == {"restored"}


@pytest.mark.parametrize(
    ("part", "is_large", "seconds"),
    [
        (Keeper, lambda call: isinstance(call, Read) and call.voided, 4),
        (Controller, lambda call: isinstance(call, Changes), 11),
    ],
    ids=["voided entries", "findings"],
)
def test_a_rejoin_waits_for_pages_that_are_slow_to_cross(part, is_large, seconds, monkeypatch):
    handle = part.handle

    async def slowly(self, call):
        reply = await handle(self, call)
        if is_large(call):
            await asyncio.sleep(seconds)
        return reply

    monkeypatch.setattr(part, "handle", slowly)
    assert run_script(rejoin_after_a_forced_failover, Layout()).offences == []


async def replay_a_much_edited_page(world, clients, faults, operator):
    stranded, largest = MemoryRows.stranded, [0]

    async def note(rows, keys):
        found = await stranded(rows, keys)
        largest[0] = max(largest[0], sum(len(revision.data) for revision in found))
        return found

    await asyncio.sleep(3)
    with faults.lagging("rows", 60):
        for _ in range(20):
            await write(clients, PAGE, padding=1 << 20)
        await asyncio.sleep(1)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"lost": 1}
    await asyncio.sleep(3)
    with patch.object(MemoryRows, "stranded", note):
        assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert largest[0]
    return largest[0] < 16 << 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repair loads all of a key's stranded edits at once")
def test_a_rejoin_reads_a_few_megabytes_of_one_keys_lost_edits_at_a_time():
    assert holds(replay_a_much_edited_page, Layout())
