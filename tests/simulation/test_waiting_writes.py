"""However many writes wait in a process, it has only a few calls open for them."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from test_carried import CARRYING, play

from siteswitch.guard import OutcomeUnknown, Refused
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.keepers import AwaitCleared, Read
from siteswitch.protocol.messages.relays import AwaitReaders
from siteswitch.protocol.messages.scribes import Intend, Settle
from siteswitch.protocol.operations import Failover
from siteswitch_lab.simulation.run import run_script

WRITES, FEW, WEB = 300, 12, "east-web-0"


def most_open_calls(scene):
    """Returns a counter that gets the most calls of each kind that the web process has had open at any one node."""
    now, most = Counter(), Counter()

    async def count(node, message, real):
        own, kind = scene.world.loop.current.name == WEB, type(message)
        now[node, kind] += own
        most[kind] = max(most[kind], now[node, kind])
        try:
            return await real()
        finally:
            now[node, kind] -= own

    scene.intercept(Call, count)
    return most


def crowd(scene, write):
    async def run():
        ends = await asyncio.gather(*map(write, map(str, range(WRITES))), return_exceptions=True)
        return Counter(type(end) for end in ends)

    return asyncio.create_task(scene.world.ask(WEB, run(), 100))


async def come_back_with_unfinished_puts(scene):
    """A scribe that has just been cut off still gives versions, and the failover knows none of them."""
    guard, most = scene.world.services[WEB], most_open_calls(scene)
    with scene.faults.isolated("east"):
        puts = crowd(scene, lambda name: guard.put("page", name, data=b"text"))
        await scene.operator.order(Failover("west"))
    ends = await puts
    assert all(issubclass(end, Refused | OutcomeUnknown) for end in ends)
    assert 0 < most[Read] <= FEW


def test_the_old_writers_unfinished_puts_share_their_reads_of_the_journal():
    assert run_script(partial(play, come_back_with_unfinished_puts), CARRYING).offences == []


async def delete_many_at_once(scene):
    guard = scene.world.services[WEB]
    await crowd(scene, lambda name: guard.put("page", name, data=b"text"))
    most = most_open_calls(scene)
    assert not any(issubclass(end, Exception) for end in await crowd(scene, partial(guard.delete, "page")))
    assert 0 < max(most[AwaitCleared], most[AwaitReaders]) <= FEW
    assert 0 < most[Intend] <= FEW


@pytest.mark.parametrize("relays", [0, 1])
def test_deletes_share_their_calls_to_the_scribe_and_their_wait_for_the_readers(relays):
    assert run_script(partial(play, delete_many_at_once), replace(CARRYING, relays=relays)).offences == []


async def store_many_large_bodies(scene):
    admission, named = scene.world.services[WEB]._writer.admission, []

    async def note(node, message, real):
        named.append(len(message.storing))
        return await real()

    async def store(name):
        with admission.storing(int(name) + 1, 2 * SLOWEST_BYTES_PER_S):
            await asyncio.sleep(1.2)

    scene.intercept(Settle, note)
    await crowd(scene, store)
    await asyncio.sleep(2)
    assert named == [WRITES] * 3


def test_one_call_tells_the_scribe_of_all_the_bodies_that_are_being_stored():
    assert run_script(partial(play, store_many_large_bodies), CARRYING).offences == []
