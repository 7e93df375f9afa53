"""A link is judged by what a reader of its key would get, in reads, reports and repairs alike."""

import asyncio
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, holds, until
from test_carried import BARE, CARRYING, offences, play
from test_held import CELLS, ask, calls_of, fill, write
from test_lost_keys import rejoin

from siteswitch.api.report import _count_waiting
from siteswitch.guard import Share
from siteswitch.guard.read import reads, renewing
from siteswitch.guard.read.reads import Reader
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.operations import Failover, Reconcile, Resolve
from siteswitch.recovery import promote
from siteswitch.recovery.report import cell
from siteswitch.replication import follower
from siteswitch.scrub import links
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.run import run_script

SAVED = ("before its file", "with a file that was then deleted", "with an older file")


async def lose_a_later_upload(saved, lost, scene):
    """The page is old, and each of west's processes holds it."""
    if saved != "before its file":
        await scene.put()
    page = await scene.put(PAGE, links=(FILE,))
    if saved == "with a file that was then deleted":
        await scene.put(deleted=True)
    await asyncio.sleep(5)
    for store in ("blobs", "rows") if lost == "its row" else ("blobs",):
        scene.ending.enter_context(scene.faults.lagging(store, 30))
    await scene.put(**BARE)
    await asyncio.sleep(1)
    assert {await scene.shown(PAGE) for _ in range(8)} == {page.version}
    return page


async def serve_no_page_without_it(saved, lost, ending, scene):
    page = await lose_a_later_upload(saved, lost, scene)
    async with scene.failed_over():
        assert {await scene.shown(key) for key in (PAGE, FILE) * 8} == {"unavailable"}
        await asyncio.sleep(10)
        assert scene.findings() == [(FILE, "lost" if lost == "its row" else "dangling"), (PAGE, "dangling")]
        if ending == "given up":
            assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            assert await scene.shown(PAGE) == page.version
    await rejoin(scene)
    assert await scene.shown(PAGE) == page.version


@pytest.mark.parametrize("ending", ["repaired", "given up"])
@pytest.mark.parametrize("lost", ["its row", "its body"])
@pytest.mark.parametrize("saved", SAVED)
def test_a_page_is_unavailable_and_reported_while_a_later_upload_of_its_file_is(saved, lost, ending):
    assert offences(partial(serve_no_page_without_it, saved, lost, ending)) == []


async def browse(scene):
    await scene.put(PAGES[2], "west")
    await asyncio.sleep(10)
    for _ in range(4):
        await scene.clients._browse(PAGE, "west")
        await asyncio.sleep(1.5)
    await scene.put(PAGES[2], "west")


async def browse_after_the_loss(saved, scene):
    await lose_a_later_upload(saved, "its body", scene)
    async with scene.failed_over():
        await browse(scene)


def no_notice_from_the_failover(patch):
    patch(promote, "doubt_keys", mock.AsyncMock())
    patch(cell, "doubt_keys", mock.AsyncMock())
    patch(Reader, "_missed", mock.AsyncMock())


def no_marks_without_a_pin(patch):
    patch(reads, "_marks", lambda head, marks=reads._marks: [m for m in marks(head) if m >> reads.HASH_BITS])


def no_lines_for_pages(patch):
    patch(links, "faults", lambda *_: {})
    patch(links, "unmet", lambda *_: {})


@pytest.mark.parametrize(
    ("remove", "promise"),
    [
        (no_notice_from_the_failover, "no_wrong_data"),
        (no_marks_without_a_pin, "no_wrong_data"),
        (no_lines_for_pages, "complete_report"),
    ],
)
def test_the_simulator_misses_each_safeguard(monkeypatch, remove, promise):
    monkeypatch.setattr(links, "evict_if_possible", mock.AsyncMock())  # At a large site it comes minutes later.
    script = partial(play, partial(browse_after_the_loss, SAVED[0]))
    assert run_script(script, CARRYING).offences == []
    remove(monkeypatch.setattr)
    assert promise in dict(run_script(script, CARRYING).offences)


async def lose_a_body_between_the_promotion_and_the_report(scene):
    """West has the body, above its store's watermark. So the promotion's notice ends with the page held again."""
    world, lost = scene.world, []

    async def examine_late(*arguments, real=cell.examine):
        await until(lambda: lost)
        return await real(*arguments)

    page = await lose_a_later_upload(SAVED[0], "its body", scene)
    east, west = (world.storage.sites[site].bodies["blobs"] for site in ("east", "west"))
    arrived = {name: body for name, body in east.objects.items() if name[0] == FILE}
    west.objects.update(arrived)
    with mock.patch.object(cell, "examine", examine_late), scene.faults.stopped("east"):
        scene.ending.close()
        failover = asyncio.create_task(scene.operator.order(Failover("west")))
        await until(world.services["west-web-0"].writable)
        await scene.put(PAGES[2], "west")
        await asyncio.sleep(2)
        assert {await scene.shown(PAGE) for _ in range(8)} == {page.version}
        lost += arrived
        west.lose(lost)
        assert (await failover).outcome == "done"
        await browse(scene)


def test_the_simulator_misses_the_reports_own_notice(monkeypatch):
    monkeypatch.setattr(links, "evict_if_possible", mock.AsyncMock())  # At a large site it comes minutes later.
    monkeypatch.setattr(Reader, "_missed", mock.AsyncMock())
    script = partial(play, lose_a_body_between_the_promotion_and_the_report)
    assert run_script(script, CARRYING).offences == []
    monkeypatch.setattr(cell, "doubt_keys", mock.AsyncMock())
    assert "no_wrong_data" in dict(run_script(script, CARRYING).offences)


async def wait_for_a_conflict(scene):
    scene.stall()
    await scene.put(**BARE)
    await scene.put(PAGE, links=(FILE,))
    async with scene.failed_over():
        await scene.put(site="west")
    await rejoin(scene)
    world, desk = scene.world, scene.world.services["west-controller-0"]
    [line] = [line for line in world.storage.sites["west"].findings() if line.key == PAGE and "/" not in line.operation]

    def ask_desk(work):
        return world.ask("west-controller-0", work, 10)

    def count_waiting():
        return ask_desk(_count_waiting(mock.Mock(desk=desk), line.operation, ()))

    until = f"it is unavailable until the conflict over {' '.join(FILE)} is settled"
    assert (await scene.shown(PAGE), line.state, await count_waiting()) == ("unavailable", "restored", 1)
    assert line.note.endswith(until)
    assert (await ask_desk(desk.explain(PAGE)))["sites"]["west"]["why"].endswith(until)
    assert await ask_desk(desk.missing_links([PAGE])) == {PAGE: [FILE]}
    await scene.operator.order(Resolve(FILE, "current"))
    assert (await scene.shown(PAGE) != "unavailable", await count_waiting()) == (True, 0)


def test_a_page_that_waits_for_a_conflict_is_counted_apart_and_names_it():
    assert offences(wait_for_a_conflict) == []


async def read_a_page_that_lost_many_edits(edits, scene):
    await scene.put()
    await scene.put(PAGE, links=(FILE,))
    await asyncio.sleep(3)
    scene.stall()
    await asyncio.gather(*(scene.put(**BARE) for _ in range(edits)))
    async with scene.failed_over():
        await asyncio.sleep(10)
        assert len(scene.world.storage.sites["west"].shard(FILE).tables.losses) >= edits
        with mock.patch("siteswitch.site.lost_keys.dossiers", wraps=dossiers) as judged:
            assert [await scene.shown(key) for key in (FILE, PAGE)] == ["unavailable"] * 2
        assert 0 < max(len(call.args[0]) for call in judged.call_args_list) <= 8


def test_a_read_of_a_lost_key_judges_only_its_newest_losses():
    assert offences(partial(read_a_page_that_lost_many_edits, 40)) == []


async def empty_both_cache_nodes(world, clients, faults, operator):
    await write(clients, FILES[0])
    for key in PAGES:
        await write(clients, key, links=tuple(FILES[:2]))
    await asyncio.sleep(3)
    await fill(world, "east-web-0", Share(0))
    held = [key for key in PAGES if Share(0).has(key, 2)]
    with mock.patch.object(follower.log, "log") as logged, mock.patch.object(renewing, "_EDITS_PER_S", 0):
        for node in world.storage.sites["east"].servers["cache"]:
            with faults._down([node]):
                for key in FILES[2:] + [key for key in PAGES if key not in held]:
                    await write(clients, key)
                await asyncio.sleep(1)
            await asyncio.sleep(1.5)
        calls = calls_of(world, "east-web-0")
        with mock.patch.object(Reader, "check_link", side_effect=AssertionError):
            assert all(await asyncio.gather(*(ask(world, "east-web-0", key) for key in held * 20)))
    assert calls["rows.read"] and not calls.keys() & {"content.get", "blobs.get", "cache.get"}
    assert {call.args[2] for call in logged.call_args_list} == {"cache-0", "cache-1"}


def test_held_pages_are_renewed_with_their_files_in_batches_after_both_cache_nodes_were_emptied():
    assert run_script(empty_both_cache_nodes, CELLS).offences == []


async def read_a_held_page_before_the_report(scene):
    """The page is read first, since a read that misses the file posts a notice too."""

    async def examine_late(*arguments, real=cell.examine):
        await asyncio.sleep(10)  # As at a large site.
        return await real(*arguments)

    await lose_a_later_upload(SAVED[2], "its body", scene)
    with mock.patch.object(cell, "examine", examine_late), scene.faults.stopped("east"):
        scene.ending.close()
        failover = asyncio.create_task(scene.operator.order(Failover("west")))
        await until(scene.world.services["west-web-0"].writable)
        assert (await scene.put(PAGES[2], "west")).outcome == "acknowledged"
        await asyncio.sleep(2)
        shown = {await scene.shown(PAGE) for _ in range(8)}
        assert (scene.findings(), await scene.shown(FILE)) == ([], "unavailable")
        assert (await failover).outcome == "done"
    return shown == {"unavailable"}


@pytest.mark.parametrize("most_named", [1, 100])
def test_no_held_page_is_served_without_its_file_before_the_report_has_come_to_it(monkeypatch, most_named):
    monkeypatch.setattr(promote, "_MOST_UNVERIFIED", most_named)
    assert holds(partial(play, read_a_held_page_before_the_report), CARRYING)
