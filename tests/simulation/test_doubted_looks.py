"""A recovery applies an early put whatever its condition. So its parcel leaves only after a look beyond doubt.

Each case meets one safeguard of `Waves._foresee`, and no other.
"""

import asyncio
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import FILE, until
from test_carried import CARRYING, offences
from test_early_conditions import first_version

from siteswitch.guard import Condition
from siteswitch.guard.write import waves
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.keepers import Renew
from siteswitch.protocol.messages.parcels import Ship

LOOKS = []
"""The lease and the version of each. Only a script's own process fills it."""


async def nothing(scene, read):
    await asyncio.sleep(0.3)
    return await read()


async def a_new_scribe(scene, read):
    epoch = scene.world.state().epoch
    scene.world.kill(scribe := scene.world.state().scribe)
    await until(lambda: scene.lease.holder.state.epoch > epoch)
    scene.world.start(scribe)
    await asyncio.sleep(1)
    return await read()


async def a_lapsed_lease(scene, read):
    async def refuse(*_):
        raise Unreachable

    scene.intercept(Renew, refuse)
    await until(lambda: not scene.lease.valid)
    return await read()


async def a_restart_after_the_read(scene, read):
    current, before = await read(), scene.lease.holder.rows_floor(0)
    scene.world.storage.sites["east"].shard(FILE).restart()
    await until(lambda: scene.lease.holder.rows_floor(0) > max(before, current.floors.rows))
    return current


async def a_later_put(scene, read):
    """The key now exists, but only above the version of the put that asks for that."""
    await scene.put()
    return await read()


async def tries_that_only_the_other_site_knows(scene, read):
    current = await read()
    scene.ending.enter_context(mock.patch.object(State, "unseen_tries", [(1, 2)]))
    return current


async def revisions_that_the_site_may_lack(scene, read):
    current = await read()
    scene.lease.holder.may_lack_revisions = True
    return current


async def look_beside(trouble, scene):
    condition = Condition(exists=True) if trouble is a_later_put else await first_version(scene)
    read, shipped = waves.read_current, []

    def read_in_trouble(*what):
        waves.read_current, (scene.lease, _) = read, LOOKS[0]
        return trouble(scene, partial(read, *what))

    def note_the_parcels(_node, message, real):
        shipped.extend(version for version, _ in message.parcels)
        return real()

    scene.intercept(Ship, note_the_parcels)
    with mock.patch.object(waves, "read_current", read_in_trouble):
        await scene.put(condition=condition)
    assert (LOOKS[0][1] in shipped) == (trouble is nothing)


@pytest.mark.parametrize(
    "trouble",
    [
        nothing,
        a_new_scribe,
        a_lapsed_lease,
        a_restart_after_the_read,
        a_later_put,
        tries_that_only_the_other_site_knows,
        revisions_that_the_site_may_lack,
    ],
)
def test_a_parcel_leaves_only_after_a_look_beyond_doubt(trouble, monkeypatch):
    foresee = waves.Waves._foresee

    def note_the_look(it, jobs):
        LOOKS.append((it._lease, jobs[0].version))
        return foresee(it, jobs)

    monkeypatch.setattr(waves.Waves, "_foresee", note_the_look)
    assert offences(partial(look_beside, trouble), replace(CARRYING, scribes=2)) == []
