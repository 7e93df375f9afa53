"""A site that went on alone has edited a row whose file a missed request deleted. No note of that request is left."""

import asyncio
from functools import partial

import pytest
from steps import FILE, holds, write
from test_missed_files import REPLACES, ROW, missed_by_west, rejoin, shown

from siteswitch.guard import Missing
from siteswitch.protocol.operations import Resolve
from siteswitch_lab.simulation import application
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def save_row(world, site, file="", data=b""):
    def naming(database, rows, *rest, real=application.Transaction):
        return real(database, [(*ROW, data or b'{"row": {"file": "%s"}}' % file.encode())], *rest)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(application, "Transaction", naming)
        assert (await application.transact(world, f"{site}-web-0", [ROW[1]])).outcome == "acknowledged"


async def is_absent(world, site):
    """As Django's storage asks, once a read has not found it."""
    try:
        await world.ask(name := f"{site}-web-0", world.services[name].absence.settle(FILE), 10)
    except Missing:
        return False
    return True


async def reuse_the_name(named, world, clients, faults, operator):
    await write(clients)
    await save_row(world, "east", named)
    async with missed_by_west(faults, operator):
        assert (await application.transact(world, "east-web-0", [ROW[1]], deletes=1)).outcome == "acknowledged"
        await write(clients, deleted=True)
        lost = await write(clients)
    await asyncio.sleep(5)
    await save_row(world, "west", named)
    await rejoin(operator)
    [answer] = await shown(clients)
    if named == FILE[1]:
        assert answer == "unavailable"
        assert (await operator.order(Resolve(FILE, "current"))).outcome == "done"
        await asyncio.sleep(2)
        assert await shown(clients) == {"absent"}
    else:
        assert answer > lost


@pytest.mark.parametrize("named", [FILE[1], "another"])
def test_a_later_upload_is_a_conflict_if_an_edited_row_still_has_its_name(named):
    assert run_script(partial(reuse_the_name, named), Layout()).offences == []


async def give_the_row_another_file(edited, world, clients, faults, operator):
    def names_it(site):
        rows = world.storage.sites[site].rows[0]
        return rows.head(ROW).version in naming

    await write(clients)
    await save_row(world, "east", FILE[1])
    naming = {world.storage.sites["east"].rows[0].head(ROW).version}
    async with missed_by_west(faults, operator):
        assert (await application.transact(world, "east-web-0", ["row-1", ROW[1]], deletes=1)).outcome == "acknowledged"
        await write(clients, deleted=True)
    await asyncio.sleep(5)
    if edited:
        await save_row(world, "west", FILE[1])
        naming.add(world.storage.sites["west"].rows[0].head(ROW).version)
    rejoining = asyncio.create_task(rejoin(operator))
    while not rejoining.done():
        if world.storage.sites["west"].rows[0].head(FILE).deleted and await is_absent(world, "west"):
            assert not names_it("west")
        await asyncio.sleep(0.005)
    await rejoining
    assert [await is_absent(world, site) for site in ("west", "east")] == [not edited] * 2
    if edited:
        assert (await operator.order(Resolve(ROW, "current"))).outcome == "done"
        await asyncio.sleep(2)
        assert [await is_absent(world, site) for site in ("west", "east")] == [True] * 2


@pytest.mark.parametrize("edited", [True, False])
def test_a_deleted_file_is_missing_until_the_row_that_names_it_is_settled(edited):
    assert run_script(partial(give_the_row_another_file, edited), Layout()).offences == []


async def derive_the_name(world, clients, faults, operator):
    """The row does not store its file's name. Whether the file is missing, and not absent, while it is a conflict."""
    await write(clients)
    await save_row(world, "east")
    async with missed_by_west(faults, operator):
        await save_row(world, "east", data=REPLACES)
        await write(clients, deleted=True)
    await asyncio.sleep(5)
    await save_row(world, "west")
    await rejoin(operator)
    return not await is_absent(world, "west")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/edited-row-served-without-its-file.md")
def test_a_deleted_file_is_missing_though_its_unsettled_row_does_not_store_its_name():
    assert holds(derive_the_name, Layout())
