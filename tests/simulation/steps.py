"""Steps that many scripts share."""

import asyncio
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import count
from unittest import mock

import msgspec

from siteswitch.guard.guard import _request
from siteswitch.guard.write import unseen
from siteswitch.guard.write.admission import Admission
from siteswitch.protocol import horizon
from siteswitch.protocol.election import Ballot
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.run import run_script

FILE, PAGE = FILES[1], PAGES[1]
"""The recovery writes to neither."""
OPENING_STATE = Ballot.opening_state
_HOLD = horizon.is_retaining, horizon._RECORDED_FROM_LEVEL


async def write(clients, key=FILE, site="east", **changes):
    attempt = await clients.write(replace(clients.new_put(key), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


def acknowledge_early(patch):
    """As a guard of release 0.5.0 or before, if it died just after it had answered: no scribe hears of the commit."""
    patch.setattr(Admission, "settle", lambda *_: None)
    patch.setattr(Admission, "confirm", lambda *_: asyncio.sleep(0, True))


def erase_as_an_earlier_release(patch):
    """Up to 0.7.0, only a failover's report stopped the erasing. Those keepers run on while an upgrade rolls."""
    patch.setattr(horizon, "is_retaining", lambda state: bool(state.failover))


async def await_erasure(is_erased):
    """Under an earlier release's rule it must come. Under this one's it gets as long, and must not."""
    if (horizon.is_retaining, horizon._RECORDED_FROM_LEVEL) == _HOLD:
        await asyncio.sleep(30)
        assert not is_erased(), "erased during a recovery"
    else:
        await until(is_erased)


def open_as_an_earlier_release(*arguments):
    """In place of `Ballot.opening_state`."""
    return msgspec.structs.replace(OPENING_STATE(*arguments), confirms_from=0)


async def resend_unawares(clients, change, site="west"):
    """As releases up to 0.5.0 took it, whose data a repair may still meet. Their rows came with no request."""
    losses, request = (
        clients._world.storage.sites[site].shard(change.key).tables.losses,
        _request("put", change.key, str(change.number)),
    )
    for version, loss in losses.items():
        if loss.intent.request == request:
            losses[version] = msgspec.structs.replace(loss, intent=msgspec.structs.replace(loss.intent, request=None))
    with mock.patch.object(unseen, "fork_for", return_value=0):
        resend = await clients.write(change, site, resend=True)
    assert resend.outcome == "acknowledged"
    return resend


@contextmanager
def away(faults, site, how):
    """A site that was stopped comes back with a restarted keeper, and one that was cut off does not."""
    if how == "stopped":
        with faults.stopped(site):
            yield
    else:
        with faults.isolated(site), faults.lagging("rows", 60):
            yield


async def until(condition):
    for turn in count():
        if condition():
            return
        assert turn < 3000
        await asyncio.sleep(0.01)


def beneath_the_loss(world, site, key):
    """The whole version that a give-up would leave this lost key at."""
    stores = world.storage.sites[site]
    return (head := stores.shard(key).head(key)) and stores.is_whole(head) and head.version


async def refuse(*_, **__):
    raise StoreError


def lines(world, site, operation, key):
    findings = world.storage.sites[site].findings()
    return [(f.finding, f.version) for f in findings if f.key == key and f.operation == operation.id]


def holds(script, layout):
    """What the script returns, for the test of an open bug. A set-up that fails raises no `AssertionError`."""
    return "it holds" in run_script(partial(_note_verdict, script), layout).reached


async def _note_verdict(script, world, *cast):
    try:
        world.events.reach("it holds" if await script(world, *cast) else "it does not hold")
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
