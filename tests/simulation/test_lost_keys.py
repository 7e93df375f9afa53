"""What a site serves, keeps and reports after it has lost writes."""

import asyncio
from dataclasses import replace
from functools import partial
from unittest.mock import Mock

import pytest
from steps import FILE, PAGE, until
from test_carried import BARE, CARRYING, offences
from test_one_bad_shard import BAD
from test_rebooted_keepers import power_cut_under_a_put

from siteswitch.guard import Condition, Missing
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import search
from siteswitch.protocol.journal import LANES, Intent, Loss
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.lost_writes import Dossier
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Resolve
from siteswitch.protocol.repair import Evidence, Plan, decide, holds_up_the_rest
from siteswitch.protocol.versions import show
from siteswitch.recovery.losses.safekeeping import Safekeeper
from siteswitch_lab.simulation.application import KIND, transact
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.stores.rows import Tables

ALONE = Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True)


def states(scene, key=FILE):
    return [line.state for line in scene.world.storage.sites["west"].findings(each=True) if line.key == key]


async def rejoin(scene, outcome="done"):
    await asyncio.sleep(8)
    assert (await scene.operator.order(Rejoin("east"))).outcome == outcome


async def put_with_the_witness_down(scene):
    with scene.faults.stopped("witness"):
        await asyncio.sleep(5)
        scene.stall()
        scene.lose_outcomes()
        put = scene.put()
        await asyncio.sleep(0.5)
        with scene.faults.stopped("east"):
            scene.ending.close()
            await scene.operator.order(ALONE)
            await scene.operator.order(Reconcile(give_up_on="east"))
            assert scene.operator.writer == "west"
            assert (await put).outcome != "acknowledged" or await scene.shown() == put.result().version


def test_no_put_is_acknowledged_without_its_outcome_while_a_place_is_silent():
    assert offences(put_with_the_witness_down) == []


async def lose_two_places_at_once(scene):
    scene.stall()
    scene.lose_outcomes()
    put = await scene.put()
    await asyncio.sleep(0.2)
    with scene.faults.stopped("east", "witness"):
        scene.ending.close()
        await scene.operator.order(ALONE)
        assert (put.carried, await scene.shown()) == (True, "unavailable")
        await scene.operator.order(Reconcile(give_up_on="east"))
        assert (states(scene), await scene.shown()) == (["conflict"], "unavailable")
        assert (await scene.operator.order(Resolve(FILE, "stranded"))).outcome == "done"
        assert (await scene.clients.read(FILE, "west")).found.body.read() == put.change.body


def test_a_give_up_keeps_the_parcel_of_a_put_with_no_outcome_as_a_conflict():
    assert offences(lose_two_places_at_once) == []


async def rejoin_past_a_put_in_flight(scene):
    held = scene.hold_next_put(5)
    scene.put()
    await until(lambda: held and len(scene.held_by()) == 3)
    with scene.faults.stopped("east", "witness"):
        scene.ending.close()
        await scene.operator.order(ALONE)
    await rejoin(scene)
    assert (states(scene), await scene.shown()) == (["conflict"], "unavailable")
    await scene.operator.order(Resolve(FILE, "current"))
    assert await scene.shown() == "absent"


def test_a_rejoin_closes_a_put_that_was_in_flight_without_applying_it():
    assert offences(rejoin_past_a_put_in_flight) == []


async def take_a_lost_files_name(scene):
    scene.stall()
    first = await scene.put(condition=Condition(exists=False), **BARE)
    await scene.put(PAGE, links=(FILE,))
    complete = scene.world.layout.witness
    async with scene.failed_over(confirm_down=() if complete else ("east",)):
        rival = await scene.put(site="west", condition=Condition(exists=False), idempotent=True)
        assert rival.outcome == ("refused" if complete else "unknown")
        assert await scene.shown(PAGE) == "unavailable"
    await rejoin(scene)
    assert (await scene.clients.read(FILE, "west")).found.data == first.change.data


@pytest.mark.parametrize("witness", [True, False])
def test_a_create_only_put_cannot_take_a_lost_files_name(witness):
    assert offences(take_a_lost_files_name, replace(CARRYING, witness=witness)) == []


async def listed(scene):
    guard, names, after = scene.world.services["west-web-0"], [], ""
    try:
        while after is not None:
            page = await scene.world.ask("west-web-0", guard.keys(FILE[0], after), 5)
            names, after = [*names, *(one.name for one in page.keys)], page.next
    except Missing:
        names.append("unavailable")
    return names


async def lose_an_edit(ending, scene):
    await scene.put(FILES[0])
    older = await scene.put()
    await asyncio.sleep(2)
    assert await scene.shown() == older.version  # West now holds it, and has it in its cache.
    scene.stall()
    unchanged = Condition(one_of=(older.version,))
    edit = await scene.put(condition=unchanged, idempotent=True, **BARE)
    async with scene.failed_over():
        assert [await scene.shown(), await scene.shown()] == ["unavailable"] * 2
        assert await listed(scene) == [FILES[0][1], "unavailable"]
        assert (await scene.put(site="west", condition=unchanged)).outcome == "refused"
        if ending == "given up":
            await scene.operator.order(Reconcile(give_up_on="east"))
            assert await scene.shown() == older.version
        elif ending == "deleted":
            await scene.put(site="west", deleted=True)
            assert await scene.shown() == "absent"
        else:
            again = await (scene.resend(edit) if ending == "resent" else scene.put(site="west"))
            assert await scene.shown() == again.version
        assert "unavailable" not in await listed(scene)


@pytest.mark.parametrize("ending", ["given up", "deleted", "resent", "written again"])
def test_a_key_whose_newest_write_is_lost_is_unavailable_until_it_is(ending):
    assert offences(partial(lose_an_edit, ending)) == []


async def go_on_alone_after_a_power_cut(scene):
    older = await scene.put()
    async with power_cut_under_a_put(scene, "east", "west", "witness", **BARE):
        pass
    with scene.faults.stopped("east", "witness"):
        await scene.operator.order(ALONE)
        assert (states(scene), await scene.shown()) == (["open"], older.version)


def test_an_incomplete_failover_withholds_no_key_for_a_put_that_was_settled_before():
    assert offences(go_on_alone_after_a_power_cut) == []


async def rejoin_with_unseen_deletes_of_rows(scene):
    world, faults, names = scene.world, scene.faults, ["row-0", "row-1"]
    assert (await transact(world, "east-web-0", names)).outcome == "acknowledged"
    await asyncio.sleep(2)
    with faults.stopped("west"):
        await asyncio.sleep(5)
        assert (await transact(world, "east-web-0", names, deletes=2)).outcome == "acknowledged"
        scene.ending.enter_context(faults.stopped("east", "witness"))
        world.storage.sites["east"].rows[0].outbox = []
    await asyncio.sleep(3)
    await scene.operator.order(ALONE)
    later = await transact(world, "west-web-0", ["row-1"])
    scene.ending.close()
    await rejoin(scene)
    for site in world.storage.sites.values():
        unchanged, changed = (site.rows[0].head((KIND, name)) for name in names)
        assert (unchanged.deleted, changed.version) == (True, later.revisions[0].version)
    assert [states(scene, (KIND, name)) for name in names] == [["conflict"], ["conflict"]]


def test_a_missed_delete_of_a_row_stands_at_the_rejoin_and_spares_a_later_write():
    assert offences(rejoin_with_unseen_deletes_of_rows) == []


def test_a_row_that_neither_site_has_holds_up_no_older_change():
    key = KIND, "row-0"
    line, losses = Finding("f", key, 9, "maybe_lost", ("rows",)), {9: Loss(Intent(key, 9), certain=False)}
    unasked, asked = (Evidence(None, None, Dossier(), losses, {}, heard, give_up=False) for heard in (False, True))
    assert holds_up_the_rest(line, unasked) and not holds_up_the_rest(line, asked)


@pytest.mark.parametrize("choice", ["restored", "discarded"])
def test_a_row_that_no_site_has_ends_with_the_conflict_that_replaced_it(choice):
    key = KIND, "row-0"
    lost = Finding("f", key, 5, "lost", ("rows",))
    known = Dossier([lost, Finding("f", key, 9, "maybe_lost", ("rows",), choice, stranded=9)])
    losses = {version: Loss(Intent(key, version), certain=version == 5) for version in (5, 9)}
    evidence = Evidence(None, None, known, losses, {9: Revision(key, 9)}, with_peer=True, give_up=False)
    assert decide(lost, evidence).state == "removed"


@pytest.mark.parametrize("finding", ["lost", "maybe_lost"])
def test_a_transaction_with_no_outcome_replaces_no_acknowledged_row(finding):
    key = KIND, "row-0"
    lost = Finding("f", key, 5, finding, ("rows",))
    known = Dossier([lost, Finding("e", key, 9, "maybe_lost", ("rows",), "conflict", stranded=9)])
    losses = {version: Loss(Intent(key, version), certain=version == 5) for version in (5, 9)}
    stranded = {version: Revision(key, version) for version in losses}
    decision = decide(lost, Evidence(None, None, known, losses, stranded, with_peer=True, give_up=False))
    assert isinstance(decision, Plan)


async def list_a_file_that_is_at_risk(scene):
    await scene.put(FILES[0])
    scene.stall()
    await scene.put(**BARE)
    for page, file in zip(PAGES, [FILE, FILE, FILE, FILES[0]], strict=False):
        assert (await scene.put(page, links=(file,))).carried
    assert (await scene.status()).at_risk_keys == 4
    await asyncio.sleep(2)
    assert (await scene.status()).at_risk_keys == 4
    scene.ending.close()
    await asyncio.sleep(25)
    assert (await scene.status()).at_risk_keys == 0


def test_the_keys_at_risk_include_the_pages_that_list_one():
    assert offences(list_a_file_that_is_at_risk) == []


async def make_a_conflict(scene, puts=1):
    scene.stall()
    lost = [await scene.put(**BARE) for _ in range(puts)]
    async with scene.failed_over():
        await scene.put(site="west")
    return [put.version for put in lost]


async def rebuild_a_site_while_a_conflict_waits(scene):
    [stranded], east = await make_a_conflict(scene), scene.world.storage.sites["east"]
    await rejoin(scene)
    await asyncio.sleep(30)
    scene.faults.loses_data = True
    east.rows[0].restore(Tables(marks={lane: [0] for lane in LANES}))
    for server in (*east.servers["casebook"], *east.servers["blobs"]):
        server.store.wipe()
    await until(lambda: east.rows[0].tables.marks["blobs"][0] > stranded)
    assert stranded in east.rows[0].tables.stranded and (FILE, stranded) in east.bodies["blobs"].objects


def test_a_full_copy_does_not_end_before_it_has_the_conflicts(monkeypatch):
    monkeypatch.setattr(Safekeeper, "look", lambda _: asyncio.sleep(0))
    assert offences(rebuild_a_site_while_a_conflict_waits, replace(CARRYING, journal_records=150)) == []


async def give_up_a_write_above_a_conflict(scene):
    kept, gone = await make_a_conflict(scene, puts=2)
    world, scene.faults.loses_data = scene.world, True
    del world.storage.sites["east"].bodies["blobs"].objects[FILE, gone]
    await rejoin(scene, "needs_attention")
    await scene.operator.order(Reconcile(give_up_on="east"))
    reading = world.services["west-controller-0"].findings(world.state().operation)
    [line] = await world.ask("west-controller-0", reading, 5)
    assert (line.version, line.state) == (kept, "conflict") and line.note.endswith(f"given up: {show(gone)}")


def test_a_keys_line_names_a_write_that_was_given_up():
    assert offences(give_up_a_write_above_a_conflict) == []


async def lose_two_bodies_of_one_key(ending, scene):
    """The actors of a whole put and of two that lose their bodies are each looked for."""
    send, world = scene.clients._send, scene.world

    async def put_as(actor):
        scene.clients._send = lambda guard, change: send(Mock(wraps=guard, put=partial(guard.put, actor=actor)), change)
        version = (await scene.put(**BARE)).version
        del scene.clients._send
        return version

    async def found():
        lines = await world.ask(name, world.services[name].findings(world.state().operation, each=True), 5)
        return {actor: [line.state for line in search(lines, actor)] for actor in ("ada", "bob", "cyd")}

    name = "west-controller-0"
    await put_as("ada")
    await asyncio.sleep(2)
    scene.ending.enter_context(scene.faults.lagging("blobs", 20))
    earlier, later = await put_as("bob"), await put_as("cyd")
    await asyncio.sleep(2)
    async with scene.failed_over():
        assert await found() == {"ada": [], "bob": ["open"], "cyd": ["open"]}
        if ending == ("given_up", "given_up"):
            await scene.operator.order(Reconcile(give_up_on="east"))
    if ending == ("restored", "given_up"):
        scene.faults.loses_data = True
        del world.storage.sites["east"].bodies["blobs"].objects[FILE, later]
        await rejoin(scene, "needs_attention")
        await scene.operator.order(Reconcile(give_up_on="east"))
        bodies = world.storage.sites["west"].bodies["blobs"].objects
        assert bodies[FILE, await scene.shown()] == bodies[FILE, earlier]
    elif ending == ("removed", "restored"):
        await rejoin(scene)
    assert await found() == {"ada": [], "bob": [ending[0]], "cyd": [ending[1]]}


@pytest.mark.parametrize("ending", [("removed", "restored"), ("given_up", "given_up"), ("restored", "given_up")])
def test_a_write_that_lost_only_its_body_has_a_finding_behind_its_keys_line(ending):
    assert offences(partial(lose_two_bodies_of_one_key, ending)) == []


async def lose_a_put_above_two_others(actors, second_is_whole, last, scene):
    """The first loses its body, and the last is lost as named. Then east is given up."""
    send, sites = scene.clients._send, scene.world.storage.sites

    def put_as(actor):
        scene.clients._send = lambda guard, change: send(Mock(wraps=guard, put=partial(guard.put, actor=actor)), change)
        return scene.put(**BARE)

    def states_of_first():
        return [line.state for line in sites["west"].findings(each=True) if line.version == first]

    await put_as(None)
    await asyncio.sleep(2)
    scene.ending.enter_context(scene.faults.lagging("blobs", 20))
    first, second = [(await put_as(actor)).version for actor in actors]
    if second_is_whole:
        sites["west"].bodies["blobs"].objects[FILE, second] = sites["east"].bodies["blobs"].objects[FILE, second]
    await asyncio.sleep(1)
    scene.ending.enter_context(scene.faults.lagging("rows", 20))
    if last == "maybe_lost":
        scene.lose_outcomes()
    put_as("cyd")
    await asyncio.sleep(1)
    del scene.clients._send
    async with scene.failed_over():
        assert (FILE, last) in scene.findings()
        await asyncio.sleep(3)  # For the repair that needs no rejoin.
        assert states_of_first() == ([] if second_is_whole else ["open"])
        await scene.operator.order(Reconcile(give_up_on="east"))
        assert states_of_first() == ([] if second_is_whole else ["given_up"])


@pytest.mark.parametrize("last", ["lost", "maybe_lost"])
@pytest.mark.parametrize("second_is_whole", [True, False])
@pytest.mark.parametrize("actors", [("ada", "bob"), ("ada", None)], ids=["named", "unnamed"])
def test_a_named_put_counts_as_replaced_only_by_a_whole_one(actors, second_is_whole, last):
    assert offences(partial(lose_a_put_above_two_others, actors, second_is_whole, last)) == []


async def put_to_a_shard_that_waits(scene):
    await scene.put(BAD[0], "west", links=())  # West's guard learns that shard's sealing key.
    with scene.faults._down([scene.world.storage.sites["west"].servers["rows"][1]]), scene.faults.stopped("east"):
        await scene.operator.order(Failover("west"))
        put = await scene.put(BAD[0], "west", links=(), idempotent=False)
        assert put.outcome == "refused" and put.end - put.start < 3


def test_a_put_to_a_shard_that_a_failover_left_behind_is_refused_without_a_long_wait():
    assert offences(put_to_a_shard_that_waits, replace(CARRYING, shards=2)) == []
