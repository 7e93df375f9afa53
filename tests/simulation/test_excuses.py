"""Each of the simulator's excuses holds in its own case, and not just outside it.

The product gives no such cause, so the record of a sound run is altered before it is judged.
"""

import asyncio
import copy
from dataclasses import replace as changed
from functools import partial

import pytest
from msgspec.structs import replace
from steps import FILE, PAGE, until, write
from test_carried import BARE, CARRYING, play
from test_false_alarms import abandon_a_put, restore_a_site_whose_failover_was_overruled, wipe
from test_rebooted_keepers import ALONE, power_cut_under_a_put
from test_refills import rejoin_in_the_middle_of_a_refill
from test_resent_bodies import resend_on_condition
from test_voided_deletes import resend_before_the_rejoin

from siteswitch.guard import Condition
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Result, Verdict, Write
from siteswitch.protocol.lost_writes import REPLACED
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.operations import Failover, Reconcile, Resolve
from siteswitch.protocol.requests import choosing
from siteswitch.protocol.versions import NEWER_THAN_ANY, show
from siteswitch_lab.simulation import application, run
from siteswitch_lab.simulation.application import KIND, transact, watch_tables
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.promises import Promises
from siteswitch_lab.simulation.recovery import leaves_only_puts_in_doubt
from siteswitch_lab.simulation.sequences import Stage, fail_back_to_a_site_that_wrote_alone
from siteswitch_lab.simulation.servers import at_once

ROW = KIND, "row-0"


@pytest.fixture
def offences(monkeypatch):
    def offences(script, alter=lambda *_: None, **layout):
        def judge(world, record, *rest):
            alter(world, record)
            return Promises(world, record, *rest)

        monkeypatch.setattr(run, "Promises", judge)
        return "\n".join(why for _, why in run.run_script(script, Layout(**layout), verbosity=0).offences)

    return offences


async def write_a_row_and_a_page_twice(world, clients, faults, operator):
    await asyncio.sleep(2)
    for _ in range(2):
        assert (await transact(world, "east-web-0", [ROW[1]])).outcome == "acknowledged"
        await write(clients, PAGE)


@pytest.mark.parametrize(
    ("key", "committed", "finding", "offence"),
    [
        (ROW, False, "maybe_lost", None),
        (ROW, False, "lost", "never committed"),
        (ROW, True, "maybe_lost", "had replaced it"),
        (PAGE, False, "maybe_lost", "had replaced it"),
    ],
)
def test_only_a_row_that_never_committed_may_be_listed_beneath_a_later_one(offences, key, committed, finding, offence):
    def list_the_first(world, _):
        storage, east = world.storage, world.storage.sites["east"]
        version = min(version for version, write in storage.committed.items() if write.revision.key == key)
        east.rows[0].tables.losses[version] = Loss(Intent(key, version=version), certain=False)
        at_once(east.casebook.record([Finding("failover", key, version, finding, ("rows",))]))
        if not committed:
            del storage.committed[version]

    found = offences(write_a_row_and_a_page_twice, list_the_first)
    assert offence in found if offence else "failover lists" not in found


@pytest.mark.parametrize("still_lacking", [True, False])
def test_a_failover_may_list_a_write_only_while_a_restore_has_taken_its_replacement(offences, still_lacking):
    def list_the_first(world, _):
        east = world.storage.sites["east"]
        [rows], first, second = east.rows, *sorted(east.rows[0].tables.versions[PAGE])
        rows.tables.losses[first] = Loss(Intent(PAGE, version=first), certain=True)
        rows.taken.add(second)
        if still_lacking:
            rows.tables.versions[PAGE].clear()
        at_once(east.casebook.record([Finding("failover", PAGE, first, "lost", ("rows",))]))

    assert ("had replaced it" in offences(write_a_row_and_a_page_twice, list_the_first)) != still_lacking


def alter_the_lines(world, _, **changes):
    for site in world.storage.sites.values():
        lines = [replace(line, **changes) for line in site.findings(each=True)]
        site.findings = lambda each=False, lines=lines: lines


def test_only_an_ended_line_of_a_voided_failover_s_real_loss_may_name_a_write_that_arrived(offences):
    judged = partial(offences, restore_a_site_whose_failover_was_overruled, witness=False)
    assert judged() == ""
    assert "though it arrived" in judged(lambda world, _: world.storage.ever_lost.clear())
    assert "though it arrived" in judged(partial(alter_the_lines, operation="op2"))
    for state in ("open", "given_up"):
        assert "though it arrived" in judged(partial(alter_the_lines, state=state))


async def serve_a_page_whose_file_was_given_up(world, clients, faults, operator):
    await write(clients, FILE)
    assert (await clients.read(FILE, "east")).found
    await write(clients, FILE, deleted=True)
    await asyncio.sleep(2)
    with faults.lagging("rows", 30):
        await write(clients, FILE)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            await write(clients, PAGE, "west", links=(FILE,))
            assert (await operator.order(Reconcile(give_up_on="east"))).outcome == "done"
            await clients.read(FILE, "west", await clients.read(PAGE, "west"))
            await asyncio.sleep(0.1)
            await write(clients, PAGE, "west")


def test_a_page_may_list_a_lost_file_only_once_that_is_written_off_and_absent(offences):
    def write_it_off_later(world, record):
        [version], page = world.storage.written_off_at, record.reads[1]
        world.storage.written_off_at[version] = page.end + 0.001

    def serve_its_older_version(_, record):
        record.reads[2] = changed(record.reads[2], outcome="found", found=record.reads[0].found)

    judged = partial(offences, serve_a_page_whose_file_was_given_up)
    assert judged() == ""
    for alter in (write_it_off_later, serve_its_older_version, lambda world, _: world.storage.written_off_at.clear()):
        assert ", listing " in judged(alter)


async def abandon_a_put_before_a_restore_is_noticed(world, clients, faults, operator):
    async def not_noticing(label):
        if label == "rows.record":
            await abandoned.wait()

    faults.loses_data, east, abandoned = True, world.storage.sites["east"], asyncio.Event()
    rows = east.shard(FILE)
    await write(clients)
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    await write(clients)
    world.storage.weather.hold = not_noticing
    rows.restore(backup)
    await asyncio.sleep(0.001)
    known = len(world.storage.committed)
    other = asyncio.create_task(write(clients, next(key for key in PAGES if east.shard(key) is not rows)))
    await until(lambda: len(world.storage.committed) > known)
    await abandon_a_put(world, clients, faults)
    abandoned.set()
    await other
    for _ in range(8):
        await clients.write(clients.new_put(FILE), "east")
        await asyncio.sleep(0.3)
    await asyncio.sleep(10)


def test_a_damage_line_may_lie_beneath_a_write_only_if_that_followed_its_shard_s_restart(offences):
    def restart_later(world, _):
        world.storage.sites["east"].shard(FILE).restarted_at = [world.loop.now]

    judged = partial(offences, abandon_a_put_before_a_restore_is_noticed, shards=2)
    assert judged() == ""
    assert "as maybe_lost, though its own site had replaced it" in judged(restart_later)


async def hide_half_of_an_unanswered_transaction(seconds, world, clients, faults, operator):
    """It was decided long before the void range."""
    watching = asyncio.create_task(watch_tables(world))
    await asyncio.sleep(2)
    assert (await transact(world, "east-web-0", [ROW[1], "row-1"], tells=False)).outcome == "unknown"
    await asyncio.sleep(10)
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
        [rows] = world.storage.sites["west"].rows
        assert world.state().voids and rows.head(ROW)
        rows.head = lambda key, head=rows.head: None if seconds and key == ROW else head(key)
        await asyncio.sleep(seconds)
        del rows.head
    watching.cancel()


def test_a_void_range_excuses_no_passing_tear_in_an_earlier_transaction(offences):
    assert offences(partial(hide_half_of_an_unanswered_transaction, 0), witness=False) == ""
    assert "is kept without row-0" in offences(partial(hide_half_of_an_unanswered_transaction, 0.2), witness=False)


async def wipe_the_record_of_a_voided_write(world, clients, faults, operator):
    """West has rightly said "not found" of what east wrote alone. East has listed and replayed that."""
    faults.loses_data, [rows] = True, world.storage.sites["east"].rows

    async def read_as_the_writer():
        await until(lambda: world.state().writer == "west")
        rows.restore(copy.deepcopy(rows.tables))  # Its replication never brings the write to west.
        while (await clients.write(clients.new_put(FILE), "west")).outcome != "acknowledged":
            await asyncio.sleep(0.1)
        return await clients.read(PAGES[-1], "west")

    await asyncio.sleep(1)
    reading = asyncio.create_task(read_as_the_writer())
    lost = await fail_back_to_a_site_that_wrote_alone(Stage(world, clients, faults, operator))
    assert (await reading).outcome == "absent"
    await until(lambda: lost.version in rows.tables.released)
    wipe(rows)
    await asyncio.sleep(1)
    await until(rows.serves)
    assert not any(lost.version in site.rows[0].tables.losses for site in world.storage.sites.values())


def test_a_voided_write_stays_lost_without_its_record_only_if_a_restore_took_that_and_a_line_lists_it(offences):
    judged = partial(offences, wipe_the_record_of_a_voided_write, witness=False)
    assert judged() == ""
    for alter in (
        partial(alter_the_lines, finding="stale"),
        partial(alter_the_lines, version=NEWER_THAN_ANY),
        partial(alter_the_lines, key=PAGE),
        lambda world, _: world.storage.sites["east"].rows[0].taken.clear(),
    ):
        assert "found nothing, though" in judged(alter)


def test_a_damage_line_may_lie_beneath_a_write_that_the_restore_took_only_if_it_comes_to_nothing(offences):
    judged = partial(offences, partial(rejoin_in_the_middle_of_a_refill, True))
    assert judged() == ""
    assert "had replaced it" in judged(partial(alter_the_lines, state="discarded"))
    assert "had replaced it" in judged(lambda world, _: world.storage.taken_when_listed.clear())


@pytest.mark.parametrize("altered", ["the line's state", "the second write"])
def test_a_condition_may_pass_over_only_its_own_first_try_and_only_if_that_was_given_up(offences, altered):
    def alter(world, record):
        if altered == "the second write":
            [resend] = [attempt for attempt in record.attempts if attempt.resend]
            resend.change = changed(resend.change, idempotent=False)
            return
        for site in world.storage.sites.values():
            for book in site.casebooks:
                book._findings.update({name: replace(line, state="restored") for name, line in book._findings.items()})

    assert "was acknowledged too" in offences(resend_on_condition, alter)


@pytest.mark.parametrize("unlike", ["another request", "no void"])
def test_only_a_resend_of_a_voided_write_may_be_taken_back(offences, unlike):
    def alter(world, _):
        storage = world.storage
        [resend] = [version for version in storage.committed if storage.first_try(version) < version]
        if unlike == "no void":
            storage.voids = set
        else:
            storage.committed[resend] = replace(storage.committed[resend], request=b"another")

    found = offences(partial(resend_before_the_rejoin, ["put", "put"], 0.1, False), alter)
    assert "had been acknowledged" in found and "over the later write" in found


async def lose_half_of_a_transaction(unlike, world, clients, faults, operator):
    """A restore has taken one row. Its line has ended for a later row, which the operator has declined."""
    await asyncio.sleep(2)
    row = (await transact(world, "east-web-0", [ROW[1], "row-1"])).revisions[0]
    await asyncio.sleep(2)
    west, later = world.storage.sites["west"], row.version + 10
    [rows], line = west.rows, partial(Finding, "damage", ROW, finding="lost", stores=("rows",))
    note = f"{REPLACED.note}: {show(later + (unlike == 'another row replaced it'))}"
    lines = [
        line(row.version, state="open" if unlike == "its line is open" else "removed", note=note),
        line(later, state="conflict" if unlike == "nobody has chosen" else "discarded"),
    ]
    with faults.hung(west.servers["rows"]), pytest.MonkeyPatch.context() as patch:
        patch.setattr(west, "findings", lambda each: lines[unlike == "it has no line" :])
        patch.setattr(rows, "head", lambda key, head=rows.head: None if key == ROW else head(key))
        patch.setattr(rows, "taken", set() if unlike == "no restore took it" else {row.version})
        patch.setattr(rows, "has_holes", bool)
        if unlike != "it is no loss":
            patch.setitem(rows.tables.losses, row.version, Loss(Intent(ROW, row.version, part=1, parts=2), True))
        watching = asyncio.create_task(watch_tables(world))
        await asyncio.sleep(0.2)
        watching.cancel()


def test_a_table_may_lack_a_row_only_if_the_operator_declined_the_very_row_that_replaced_it(offences):
    assert offences(partial(lose_half_of_a_transaction, None)) == ""
    for unlike in (
        *("another row replaced it", "its line is open", "nobody has chosen"),
        *("it has no line", "no restore took it", "it is no loss"),
    ):
        assert "is kept without row-0" in offences(partial(lose_half_of_a_transaction, unlike)), unlike


async def drop_a_write(own, other, chosen, world, clients, faults, operator):
    """Its finding has had these states, and that of another write with the same data was discarded."""
    storage, version = world.storage, await write(clients)
    committed, discarded = storage.committed[version], version + (-1 if "earlier" in other else 1)
    await operator.order(Resolve(chosen, "current"))
    with faults.stopped("west"), pytest.MonkeyPatch.context() as patch:
        [rows] = storage.sites["west"].rows
        patch.setattr(rows, "tables", copy.deepcopy(rows.tables))
        rows._add(replace(committed.revision, version=discarded, origin=version if "replay" in other else 0))
        patch.setattr(storage, "states_of", {version: {"open", *own}, discarded: {"conflict", "discarded"}})
        if "choice" in other:
            patch.setitem(storage.committed, version, replace(committed, request=choosing(discarded)))
        storage.on_release("east", version)


@pytest.mark.parametrize(
    ("own", "other", "chosen", "excused"),
    [
        (["removed"], "its replay", FILE, True),
        (["removed"], "its earlier choice", FILE, True),
        (["conflict", "restored"], "a client's own", FILE, True),
        (["removed"], "its replay", PAGE, False),
        ([], "its replay", FILE, False),
        (["conflict"], "its replay", FILE, False),
        (["removed"], "an earlier replay", FILE, False),
        (["removed"], "a client's own", FILE, False),
        (["restored"], "a client's own", FILE, False),
    ],
)
def test_an_operator_s_choice_lets_go_only_of_the_write_that_it_was_about(offences, own, other, chosen, excused):
    found = offences(partial(drop_a_write, own, other, chosen))
    assert found == "" if excused else "which had not ended" in found


async def ask_to_give_up(changes, emptied, rebooted, excused, scene):
    """The keepers of these places were emptied so many versions after the put."""
    world, faults = scene.world, scene.faults
    async with power_cut_under_a_put(scene, "east", "witness", **changes):
        await scene.operator.order(ALONE)
        [line] = world.storage.sites["west"].findings()
        may_give_up = partial(leaves_only_puts_in_doubt, world, scene.clients.record, faults)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(world, "journal_start", lambda: NEWER_THAN_ANY)
            patch.setattr(faults, "emptied_through", {place: line.version + after for place, after in emptied.items()})
            patch.setattr(faults, "rebooted", set(rebooted))
            assert may_give_up() == excused
            for beside in (replace(line, finding="lost"), replace(line, version=NEWER_THAN_ANY)):
                patch.setattr(world.storage.sites["west"], "findings", lambda each, beside=beside: [line, beside])
                assert not may_give_up()


@pytest.mark.parametrize(
    ("changes", "emptied", "rebooted", "excused"),
    [
        ({}, {}, [], True),
        (BARE, {"east": 1}, [], True),
        (BARE, {"witness": 1}, ["east"], True),
        (BARE, {}, ["east", "west", "witness"], False),
        ({"condition": Condition(exists=False)}, {}, ["east"], False),
        (BARE, {"east": -1}, ["east"], False),
        (BARE, {"witness": 1}, ["west"], False),
    ],
)
def test_only_a_put_that_may_have_been_acknowledged_may_need_giving_up(offences, changes, emptied, rebooted, excused):
    script = partial(ask_to_give_up, changes, emptied, rebooted, excused)
    shape = {"carry_bytes": CARRYING.carry_bytes, "acknowledge_early": "condition" not in changes}
    assert offences(partial(play, script), **shape) == ""


@pytest.mark.parametrize("case", ["applied", "another request", "no request", "not applied", "lost", "later"])
def test_a_stranded_resend_may_be_dropped_only_for_an_earlier_try_that_was_applied_and_kept(offences, case):
    def drop_the_last_put(world, _):
        storage = world.storage
        resend = max(version for version, write in storage.committed.items() if write.revision.key == PAGE)
        put = replace(storage.committed[resend], request=None if case == "no request" else b"sent")
        other = resend + 1 if case == "later" else resend - 1
        twin = replace(put, request=b"other" if case == "another request" else put.request)
        twin = replace(twin, revision=replace(put.revision, key=FILE, version=other))  # So that it replaces nothing.
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(storage, "committed", storage.committed | {resend: put, other: twin})
            patch.setattr(storage, "applied", set() if case == "not applied" else {other})
            patch.setattr(storage, "ever_lost", {other} if case == "lost" else set())
            storage.on_release("east", resend)

    assert ("dropped the stranded" in offences(write_a_row_and_a_page_twice, drop_the_last_put)) == (case != "applied")


async def commit_a_put_that_the_failover_has_applied(scene):
    """As in seed 7400085."""
    storage, first = scene.world.storage, await scene.put(PAGE)
    await asyncio.sleep(1)
    held = scene.hold_next_put(0.9)
    put = scene.put(PAGE, condition=Condition(one_of=(first.version,)), idempotent=True)
    await asyncio.sleep(0.1)
    with scene.faults.isolated("east"):
        assert (await scene.operator.order(Failover("west"))).outcome == "done"
        assert held[0] in storage.applied
        await until(lambda: storage.committed[held[0]].condition)
    await put


def test_a_site_that_is_cut_off_may_commit_a_put_that_the_failover_has_applied(offences):
    assert offences(partial(play, commit_a_put_that_the_failover_has_applied), carry_bytes=CARRYING.carry_bytes) == ""


@pytest.mark.parametrize("case", ["the same", "other data", "another request", "not applied", "committed too"])
def test_no_other_write_may_commit_under_the_version_of_an_applied_put(offences, case):
    def commit_again(world, _):
        storage = world.storage
        version = max(version for version, write in storage.committed.items() if write.revision.key == PAGE)
        put = storage.committed[version]
        known = Write(put.revision, Condition(exists=False) if case == "committed too" else None, put.request)
        late = replace(put, condition=Condition(exists=True))
        late = replace(late, request=b"other") if case == "another request" else late
        late = replace(late, revision=replace(put.revision, data=b"other")) if case == "other data" else late
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(storage, "committed", storage.committed | {version: known})
            patch.setattr(storage, "applied", set() if case == "not applied" else {version})
            storage.note_verdict("east", late, Verdict(Result.REPLACED))

    assert ("two writes committed" in offences(write_a_row_and_a_page_twice, commit_again)) == (case != "the same")


async def doubt_an_early_put(operation, emptied, rebooted, excused, scene):
    """With no void range, as in seeds 940600, 940674, 940815 and 941233. The places' faults come so many versions after
    the put."""
    world, faults, east = scene.world, scene.faults, scene.world.storage.sites["east"]
    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    async with power_cut_under_a_put(scene, "east", "west", "witness"):
        pass
    [line] = east.findings()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(east, "findings", lambda each: [replace(line, operation=operation, state="open")])
        patch.setattr(faults, "emptied_through", {place: line.version + after for place, after in emptied.items()})
        patch.setattr(faults, "rebooted_through", {place: line.version + after for place, after in rebooted.items()})
        assert leaves_only_puts_in_doubt(world, scene.clients.record, faults) == excused


@pytest.mark.parametrize(
    ("operation", "emptied", "rebooted", "excused"),
    [
        ("damage", {"east": 1, "west": 1}, {}, True),
        ("failover", {"west": 1}, {"east": 1}, True),
        ("damage", {"witness": 1}, {"east": 1, "west": 1}, False),
        ("damage", {"east": 1, "west": -1}, {}, False),
        ("failover", {"west": 1}, {"east": -1}, False),
    ],
)
def test_an_early_put_may_stay_in_doubt_only_if_two_places_cannot_deny_its_parcel(
    offences, operation, emptied, rebooted, excused
):
    script = partial(doubt_an_early_put, operation, emptied, rebooted, excused)
    assert offences(partial(play, script), carry_bytes=CARRYING.carry_bytes) == ""


@pytest.mark.parametrize("gone", [0, 1, 2])
def test_an_acknowledged_row_may_be_missing_only_if_it_went_with_the_only_whole_rows(offences, gone):
    """Seen in seed 2027011066."""

    def judge(world, _):
        rows = [transaction.revisions[0] for transaction in world.transactions]
        for version in (row.version for row in rows):
            world.storage.sites["east"].rows[0].tables.revisions.pop(version, None)
        world.storage.sites["east"].rows[0].tables.versions[ROW].clear()
        for why in application.offences(world, {row.version for row in rows[:gone]}):
            world.events.offend("whole_transactions", f"judged: {why}")

    found = [why for why in offences(write_a_row_and_a_page_twice, judge).splitlines() if "judged" in why]
    assert sum("is not there" in why for why in found) == 2 - gone
    assert any("the sites differ" in why for why in found) == (not gone)
