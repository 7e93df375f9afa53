"""Links, deletes and conflicts ask the same rule as reads do, for whether a key is lost."""

import asyncio
from functools import partial

import pytest
from steps import FILE, PAGE, holds
from test_carried import BARE, CARRYING, offences, play
from test_lost_keys import ALONE, rejoin, states

from siteswitch.guard import Condition, Missing
from siteswitch.protocol.operations import Reconcile, Resolve
from siteswitch.site import lost_keys


async def lose_a_listed_files_replacement(ending, scene):
    await scene.put()
    page = await scene.put(PAGE, links=(FILE,))
    await asyncio.sleep(3)
    assert {await scene.shown(PAGE) for _ in range(8)} == {page.version}  # Each of west's processes now holds it.
    scene.stall()
    await scene.put(**BARE)
    async with scene.failed_over():
        assert {await scene.shown(PAGE) for _ in range(8)} == {"unavailable"}
        await asyncio.sleep(10)
        assert scene.findings() == [(FILE, "lost"), (PAGE, "dangling")]
        if ending == "given up":
            assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        elif ending != "replayed":
            await scene.put(site="west", deleted=ending == "deleted")
        assert await scene.shown(PAGE) == ("unavailable" if ending == "replayed" else page.version)
    await rejoin(scene)
    assert await scene.shown(PAGE) == page.version


@pytest.mark.parametrize("ending", ["replayed", "given up", "deleted", "written again"])
def test_a_page_is_unavailable_while_its_files_newest_write_is_lost(ending):
    assert offences(partial(lose_a_listed_files_replacement, ending)) == []


async def upload_over_a_lost_link(ending, scene, *, twice=False):
    scene.stall()
    file = await scene.put(idempotent=True, **BARE)
    await scene.put(PAGE, links=(FILE,))
    if twice:
        await scene.put(**BARE)
    async with scene.failed_over():
        other = await (scene.resend(file) if ending == "resent" else scene.put(site="west"))
        assert await scene.shown() == other.version
        assert (await scene.shown(PAGE) == "unavailable") == (ending != "resent")
    await rejoin(scene)
    if ending != "resent":
        assert (states(scene), await scene.shown(PAGE)) == (["removed"] * twice + ["conflict"], "unavailable")
    if ending == "edited":
        await scene.put(PAGE, "west", links=(FILE,))
    elif ending != "resent":
        await scene.operator.order(Resolve(FILE, ending))
    assert (await scene.clients.read(PAGE, "west")).found


@pytest.mark.parametrize("ending", ["current", "stranded", "edited", "resent"])
def test_another_upload_does_not_meet_a_link_to_a_lost_version(ending):
    assert offences(partial(upload_over_a_lost_link, ending)) == []


def test_nor_if_a_later_lost_upload_is_the_conflict():
    assert offences(partial(upload_over_a_lost_link, "current", twice=True)) == []


async def lose_a_creation_but_for_its_parcel(keep, scene):
    await scene.put()
    await scene.put(deleted=True)
    await asyncio.sleep(2)
    scene.stall()
    scene.lose_outcomes()
    await scene.put()
    await asyncio.sleep(0.2)
    with scene.faults.stopped("east", "witness"):
        scene.ending.close()
        await scene.operator.order(ALONE)
        await scene.put(PAGE, "west", links=(FILE,))
        assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        assert [states(scene), await scene.shown(), await scene.shown(PAGE)] == [["conflict"], *["unavailable"] * 2]
        assert (await scene.operator.order(Resolve(FILE, keep))).outcome == "done"
        assert (await scene.clients.read(PAGE, "west")).found
        assert (await scene.clients.read(FILE, "west")).outcome == ("found" if keep == "stranded" else "absent")


@pytest.mark.parametrize("keep", ["stranded", "current"])
def test_a_key_and_its_pages_wait_for_the_conflict_above_its_head(keep):
    assert offences(partial(lose_a_creation_but_for_its_parcel, keep)) == []


async def delete_a_lost_key_by_version(scene):
    older = await scene.put()
    scene.stall()
    lost = await scene.put(**BARE)
    async with scene.failed_over():
        for put in (older, lost):
            delete = await scene.put(site="west", deleted=True, condition=Condition(one_of=(put.version,)))
            assert delete.refusal is Missing
    await rejoin(scene)
    assert (await scene.clients.read(FILE, "west")).found.data == lost.change.data


def test_a_delete_that_names_a_version_of_a_lost_key_is_refused_as_unavailable():
    assert offences(delete_a_lost_key_by_version) == []


async def delete_a_lost_creation_if_it_exists(scene):
    scene.stall()
    await scene.put(**BARE)
    async with scene.failed_over():
        assert (await scene.put(site="west", deleted=True, condition=Condition(exists=True))).refusal is Missing


def test_so_is_one_that_asks_only_that_the_key_exists_if_its_creation_is_lost():
    assert offences(delete_a_lost_creation_if_it_exists) == []


async def resend_a_lost_put(forgotten, scene):
    scene.stall()
    lost = await scene.put(idempotent=True, **BARE)
    async with scene.failed_over():
        await scene.resend(lost)
        await asyncio.sleep(3)
        if forgotten:
            scene.world.storage.sites["west"].rows[0].tables.requests.clear()
        assert (await scene.operator.order(Reconcile(give_up_on="east"))).counts == {"restored": 1}


@pytest.mark.parametrize("forgotten", [False, True])
def test_a_lost_put_whose_resend_succeeded_is_not_given_up(forgotten):
    assert offences(partial(resend_a_lost_put, forgotten)) == []


async def read_a_lost_key(scene):
    await scene.put()
    scene.stall()
    await scene.put(**BARE)
    async with scene.failed_over():
        await scene.shown()


def test_the_checker_sees_a_lost_key_that_is_served_as_its_older_version(monkeypatch):
    monkeypatch.setattr(lost_keys, "_awaited", lambda *_: asyncio.sleep(0, []))
    assert [promise for promise, _ in offences(read_a_lost_key)] == ["no_wrong_data"]


async def go_on_alone_past_an_unseen_put(scene):
    await scene.put()
    await asyncio.sleep(2)
    with scene.faults.stopped("west"):
        await asyncio.sleep(5)
        assert (await scene.put()).outcome == "acknowledged"
        scene.ending.enter_context(scene.faults.stopped("east", "witness"))
    await asyncio.sleep(3)
    assert (await scene.operator.order(ALONE)).complete is False
    return await scene.shown() == "unavailable"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/lost-keys.md: the site cannot know which keys.")
def test_a_key_that_an_incomplete_report_could_not_list_is_unavailable():
    assert holds(partial(play, go_on_alone_past_an_unseen_put), CARRYING)


async def resend_beneath_a_later_lost_put(conflict, scene):
    scene.stall()
    first = await scene.put(idempotent=True, **BARE)
    await scene.put(condition=Condition(one_of=(first.version,)), **BARE)
    async with scene.failed_over():
        await scene.put(FILE if conflict else PAGE, "west")
    await rejoin(scene)
    head = await scene.shown()
    for _ in range(2):  # Before and after the loss is released.
        assert ((await scene.resend(first)).version, await scene.shown()) == (first.version, head)
        await asyncio.sleep(15)


@pytest.mark.parametrize("conflict", [False, True], ids=["replayed", "a conflict"])
def test_the_resend_of_a_lost_put_that_another_replaced_gets_its_version(conflict):
    assert offences(partial(resend_beneath_a_later_lost_put, conflict)) == []
