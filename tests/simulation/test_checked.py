"""A move checks what the followers have listed as lacking, and the last entries, however old the watermarks are."""

import asyncio
import copy
from functools import partial

import pytest
from msgspec.structs import replace
from steps import PAGE, holds, lines, write
from test_open_uploads import begin_upload

from siteswitch.protocol.checked import Checked, vouched
from siteswitch.protocol.operations import Failover, Switch
from siteswitch.recovery import worker
from siteswitch.replication.backlog import Backlog
from siteswitch_lab.simulation.layout import Layout

PUTS = 300


async def write_behind_an_upload(world):
    """Returns the upload's release, and the versions of the puts."""
    stored, _ = begin_upload(world, "east-web-0")
    guard, versions = world.services["east-web-1"], []

    async def thirty(first):
        return await asyncio.gather(*(guard.put("page", f"behind-{n}") for n in range(first, first + 30)))

    await asyncio.sleep(1)
    for first in range(0, PUTS, 30):
        versions += [receipt.version for receipt in await world.ask("east-web-1", thirty(first), 30)]
    await asyncio.sleep(2)
    assert world.state().sites["west"].marks["rows"] < min(versions)
    return stored, set(versions)


async def look_for_few(order, world, clients, faults, operator):
    async def noting(objects):
        looked_for.update(version for _, version in objects)
        return await usual(objects)

    stored, versions = await write_behind_an_upload(world)
    [rows], looked_for = world.storage.sites["west"].rows, set()
    usual, rows.holds = rows.holds, noting
    assert (await operator.order(order)).outcome == "done"
    stored.set()
    return not looked_for & versions


async def list_a_row_that_never_came(world, clients, faults, operator):
    stored, _ = await write_behind_an_upload(world)
    with faults.lagging("rows", 600):
        version = await write(clients, PAGE)
        await write_more(world)
        with faults.isolated("east"):
            failover = await operator.order(Failover("west"))
    stored.set()
    return lines(world, "west", failover, PAGE) == [("lost", version)]


async def write_more(world):
    for number in range(12):
        await world.ask("east-web-1", world.services["east-web-1"].put("page", f"later-{number}"), 30)
    await asyncio.sleep(0.5)


async def list_a_row_that_a_restore_took(world, clients, faults, operator):
    async def restore_first(*work):
        if not rows.restores:
            rows.restore(backup)
        await promote(*work)

    stored, _ = await write_behind_an_upload(world)
    [rows], promote, faults.loses_data = world.storage.sites["west"].rows, worker.promote, True
    backup, version = copy.deepcopy(rows.tables), await write(clients, PAGE)
    await write_more(world)
    assert rows.head(PAGE).version == version
    worker.promote = restore_first
    with faults.isolated("east"):
        failover = await operator.order(Failover("west"))
    stored.set()
    return lines(world, "west", failover, PAGE) == [("lost", version)]


def nothing_is_checked(patch):
    patch(Checked, "done", lambda *_: set())


def nothing_is_lacking(patch):
    patch(Backlog, "__contains__", lambda *_: False)


def in_any_life(patch):
    done = Checked.done
    patch(Checked, "done", lambda self, _, mark: done(self, self._life, mark))


@pytest.mark.parametrize(
    ("script", "broken"),
    [
        (partial(look_for_few, Failover("west")), nothing_is_checked),
        (partial(look_for_few, Switch("west")), nothing_is_checked),
        (list_a_row_that_never_came, nothing_is_lacking),
        (list_a_row_that_a_restore_took, in_any_life),
    ],
    ids=["a failover", "a switch", "a late row", "a restore"],
)
def test_it_holds_with_the_list_and_fails_with_a_broken_one(monkeypatch, script, broken):
    assert holds(script, Layout(web_processes=2))
    broken(monkeypatch.setattr)
    assert not holds(script, Layout(web_processes=2))


async def trust_only_what_a_watermark_would(world, clients, faults, operator):
    state, one, other = world.state(), Checked("1", 10, [20]), Checked("1", 10)
    one.add([20, 21])
    other.add([12])
    other.add([30])
    other.advance(15)
    assert vouched([one, other], "1", [10, 15], state) == {21, 30}
    assert vouched([one, None], "1", [10, 15], state) == vouched([one, other], "1", [10, 14], state) == {21}
    assert vouched([one, other], "1", [10, 15], replace(state, voids=((30, 45),))) == set()
    return True


def test_a_missing_slice_a_rewound_mark_or_a_voided_history_vouches_for_nothing():
    assert holds(trust_only_what_a_watermark_would, Layout())
