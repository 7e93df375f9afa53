"""A site that went on alone has missed an application's rows, and the files that they name."""

import asyncio
import contextlib
import json
from functools import partial

import pytest
from steps import FILE, holds, write

from siteswitch.protocol.operations import Failover, Rejoin, Resolve
from siteswitch_lab.simulation import application
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

ROW = KIND, "row-0"
REPLACES = json.dumps({"notes": [{"kind": FILE[0], "name": FILE[1], "body": {"over": 1}}], "row": {}}).encode()


@contextlib.asynccontextmanager
async def missed_by_west(faults, operator, while_alone=None):
    await asyncio.sleep(2)
    with contextlib.ExitStack() as later:
        with faults.stopped("west"):
            await asyncio.sleep(5)
            yield
            later.enter_context(faults.stopped("east", "witness"))
        await asyncio.sleep(5)
        await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
        if while_alone:
            await while_alone()


async def rejoin(operator):
    await asyncio.sleep(5)
    await operator.order(Rejoin("east"))
    await asyncio.sleep(2)


def is_contested(world, site):
    return world.ask(name := f"{site}-web-0", world.services[name].absence.is_contested(FILE), 10)


async def save_two_files_under_one_name(world, clients, faults, operator):
    async with missed_by_west(faults, operator):
        await write(clients)
    await write(clients, site="west")
    await rejoin(operator)
    assert [await is_contested(world, site) for site in ("west", "east")] == [True, True]
    await operator.order(Resolve(FILE, "current"))
    return not await is_contested(world, "west")


def test_a_name_is_contested_until_the_conflict_of_its_two_files_is_settled():
    assert holds(save_two_files_under_one_name, Layout())


async def shown(clients):
    reads = [await clients.read(FILE, site) for site in ("west", "east")]
    return {read.found.version if read.found else read.outcome for read in reads}


async def replace_a_rows_file(then, world, clients, faults, operator):
    """The new file is served only with the row that came with it, unless an operator chooses so."""

    def noting(database, rows, *rest, real=application.Transaction):
        return real(database, [(*ROW, REPLACES)], *rest)

    await write(clients)
    await transact(world, "east-web-0", [ROW[1]])
    async with missed_by_west(faults, operator):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(application, "Transaction", noting)
            assert (await transact(world, "east-web-0", [ROW[1]])).outcome == "acknowledged"
        await write(clients, deleted=True)
        lost = await write(clients)
        if then == "east writes the row again":
            assert (await transact(world, "east-web-0", [ROW[1]])).outcome == "acknowledged"
    if then.startswith("west"):
        await asyncio.sleep(5)
        assert (await transact(world, "west-web-0", [ROW[1]])).outcome == "acknowledged"
    await rejoin(operator)
    line = max((line for line in world.storage.sites["west"].findings() if line.key == ROW), key=lambda f: f.version)
    assert line.state == ("conflict" if then else "restored")
    if then:
        assert await shown(clients) == {"unavailable"}
        keep = "current" if then.endswith("keeps its own") else "stranded"
        assert (await operator.order(Resolve(FILE, keep))).outcome == "done"
        await asyncio.sleep(2)
    [version] = await shown(clients)
    assert version == "absent" if then.endswith("keeps its own") else version > lost


def test_a_rejoin_replays_the_rows_of_a_transaction_whose_files_it_replays():
    assert run_script(partial(replace_a_rows_file, ""), Layout()).offences == []


@pytest.mark.parametrize("then", ["west edits the row", "west edits it and keeps its own", "east writes the row again"])
def test_a_row_that_cannot_be_replayed_is_not_served_with_the_missed_transactions_file(then):
    assert run_script(partial(replace_a_rows_file, then), Layout()).offences == []


async def ask_whether_every_name_is_known(world, clients, faults, operator):
    def knows():
        return world.ask("west-web-0", world.services["west-web-0"].absence.knows_every_name(), 10)

    async with missed_by_west(faults, operator):
        await write(clients)
    assert not await knows()
    await rejoin(operator)
    await asyncio.sleep(5)
    assert await knows()


def test_a_site_that_went_on_alone_vouches_for_no_name_until_the_rejoin():
    assert run_script(ask_whether_every_name_is_known, Layout()).offences == []


async def give_two_rows_one_name(world, clients, faults, operator):
    """Each site saves a file under a name that it takes for free, and a row for it. Whether one row at most is left."""

    saved = []

    async def save(site, row):
        if (await clients.read(FILE, site)).outcome == "absent":
            await write(clients, site=site)
            assert (await transact(world, f"{site}-web-0", [row])).outcome == "acknowledged"
            saved.append(row)

    await transact(world, "east-web-0", ["row-2"])
    async with missed_by_west(faults, operator, while_alone=partial(save, "west", "row-1")):
        await transact(world, "east-web-0", ["row-2"], deletes=1)  # Only then does a rejoin replay the missed rows.
        await save("east", "row-0")
        assert saved
    if saved == ["row-0"]:
        return True
    await rejoin(operator)
    assert (await operator.order(Resolve(FILE, "current"))).outcome == "done"
    [rows] = world.storage.sites["west"].rows
    return not all((head := rows.head((KIND, row))) and not head.deleted for row in saved)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/row-served-with-a-missed-file.md")
def test_an_application_that_chooses_its_own_names_is_not_left_with_two_rows_for_one_file():
    assert holds(give_two_rows_one_name, Layout())
