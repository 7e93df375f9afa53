"""Each safeguard is taken out in turn, and the simulator must then catch a broken promise."""

import asyncio
import copy
from contextlib import ExitStack, asynccontextmanager
from dataclasses import replace
from unittest import mock

import pytest

from siteswitch.guard.lease import Lease
from siteswitch.guard.write.admission import Admission
from siteswitch.guard.write.evictions import Evictions
from siteswitch.journal.keeper import Keeper
from siteswitch.journal.log import Log
from siteswitch.payload import Payload
from siteswitch.protocol import promotion
from siteswitch.protocol.election import Candidate
from siteswitch.protocol.keys import Condition
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch.recovery import drain
from siteswitch.recovery.promote import Promotion
from siteswitch.recovery.rejoin import collected
from siteswitch.recovery.report import cell as report
from siteswitch.scribe import election
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.rows import MemoryRows

PAGE = PAGES[0]


async def nothing(*_):
    pass


def any_outcome_confirms(patch):
    """The wait for the outcome backs up the seal and the fence, so it goes with each of them."""
    confirm = Admission.confirm

    async def regardless(*arguments):
        await confirm(*arguments)
        return True

    patch(Admission, "confirm", regardless)


def no_seal(patch):
    any_outcome_confirms(patch)
    append = Keeper._append

    def accept_any_epoch(self, call):
        self._facts.promised = min(self._facts.promised, call.epoch)
        return append(self, call)

    patch(Keeper, "_append", accept_any_epoch)


def no_database_fence(patch):
    any_outcome_confirms(patch)
    patch(MemoryRows, "_is_fenced", lambda *_: False)


def no_lease_wait(patch):
    patch(Lease, "await_readers", nothing)


def no_lease_expiry(patch):
    patch(Lease, "valid", property(lambda lease: lease.holder.state is not None))


def no_tombstones_on_failover(patch):
    take = Promotion._take_out_lost

    def skip_deletes(self, batch):
        batch.committed = [intent for intent in batch.committed if not intent.deleted]
        return take(self, batch)

    patch(Promotion, "_take_out_lost", skip_deletes)


def no_digest_check(patch):
    patch(Payload, "matches", lambda *_: True)


def no_cache_eviction(patch):
    async def evict(self, objects):
        return [None] * len(objects)

    patch(Evictions, "evict", evict)


def no_keeper_catch_up(patch):
    async def vote_at_once(self):
        self._facts.amnesiac, self._checked = False, True
        self._believe_disk()

    patch(Keeper, "_check_against_peers", vote_at_once)


def no_fsync(patch):
    patch(Log, "sync", lambda *_: None)
    patch(election, "_check_first", nothing)  # Keepers that have forgotten everything would otherwise open no epoch.


def no_drain(patch):
    patch(drain.Backlogs, "ensure", nothing)


def no_losses_in_the_report(patch):
    findings = report.examine

    async def only_dangling(*args):
        return [finding for finding in await findings(*args) if finding.finding == "dangling"]

    patch(report, "examine", only_dangling)


def no_wait_for_a_lone_site(patch):
    doubt = Candidate.doubt
    patch(Candidate, "doubt", lambda *args, **more: "" if "had both stopped" in (why := doubt(*args, **more)) else why)


def no_rivals_for_a_delete(patch):
    patch(promotion, "_excludes", lambda *_: False)


def no_return_of_collected_revisions(patch):
    patch(collected, "_return_collected", nothing)


@asynccontextmanager
async def load(clients):
    task = asyncio.create_task(clients.run())
    await asyncio.sleep(2)
    yield
    await asyncio.sleep(3)
    task.cancel()


async def put(clients, key=PAGE):
    attempt = await clients.write(clients.new_put(key), "east")
    assert attempt.outcome == "acknowledged"
    await asyncio.sleep(1)
    return attempt.version


async def delete(clients):
    attempt = await clients.write(replace(clients.new_put(PAGE), deleted=True), "east")
    assert attempt.outcome == "acknowledged"


async def fail_over_from_a_healthy_site(world, clients, faults, operator):
    async with load(clients):
        with faults.cut([("west", "east")]), faults.lagging("rows", 30):
            order = asyncio.create_task(operator.order(Failover("west")))
            for _ in range(100):
                asyncio.create_task(clients.write(clients.new_put(PAGE), "east"))  # noqa: RUF006
                await asyncio.sleep(0.02)
            await order


async def fail_over_with_rows_behind(world, clients, faults, operator):
    await put(clients)
    with faults.lagging("rows", 30):
        await put(clients, PAGES[1])
        with faults.stopped("east"):
            await operator.order(Failover("west"))


async def fail_over_with_a_delete_unapplied(world, clients, faults, operator):
    await put(clients)
    world.kill("west-auditor-0")
    with faults.lagging("rows", 30):
        await delete(clients)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            world.start("west-auditor-0")
            await asyncio.sleep(3)
            await clients.read(PAGE, "west")


async def switch_with_rows_behind(world, clients, faults, operator):
    with faults.lagging("rows", 30):
        await put(clients)
        await operator.order(Switch("west", drain_timeout_s=3))


async def switch_past_a_straggler(world, clients, faults, operator):
    [blobs] = world.storage.sites["east"].servers["blobs"]
    world.loop.pause(blobs.process)
    straggler = asyncio.create_task(clients.write(clients.new_put(FILES[0]), "east"))
    await operator.order(Switch("west"))
    world.loop.resume(blobs.process)
    await straggler


async def delete_while_the_standby_is_cut_off(world, clients, faults, operator):
    await put(clients)
    with faults.isolated("west"):
        await delete(clients)
        await clients.read(PAGE, "west")


async def read_a_corrupt_body(world, clients, faults, operator):
    faults.loses_data = True
    version = await put(clients)
    world.storage.sites["west"].content.objects[PAGE, version] = Payload(b"garbled")
    await clients.read(PAGE, "west")


async def read_after_each_write(world, clients, faults, operator):
    await put(clients)
    world.kill("east-auditor-0")  # It evicts too as it follows the journal, and would race the read.
    for _ in range(3):
        await clients.write(clients.new_put(PAGE), "east")
        await clients.read(PAGE, "east")
        await asyncio.sleep(0.05)  # The read fills the cache after it has answered.
    world.start("east-auditor-0")


async def lose_the_writer_and_the_witness_disk(world, clients, faults, operator):
    await put(clients)
    with faults.isolated("west"):
        await delete(clients)
        await put(clients, PAGES[1])
        world.kill("east-keeper-0")
        world.kill("east-scribe-0")
        world.kill("witness-keeper-0")
        world.disks["witness-keeper-0"] = world.new_disk()
    with faults.stopped("east"):
        world.start("witness-keeper-0")
        await asyncio.sleep(5)
        await operator.order(Failover("west"))
        await clients.read(PAGE, "west")
    world.start("east-keeper-0")
    world.start("east-scribe-0")


async def lose_power_everywhere(world, clients, faults, operator):
    async with load(clients):
        await operator.order(Switch("west"))
        await asyncio.sleep(1)
        with faults.stopped("east", "west", "witness"):
            await asyncio.sleep(1)


async def lose_power_everywhere_after_a_failover(world, clients, faults, operator):
    """East's database has never been fenced, so only the keepers' disks keep it from writing again."""
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        assert (await clients.write(clients.new_put(PAGE), "west")).outcome == "acknowledged"
        with faults.stopped("west", "witness"):
            await asyncio.sleep(1)
    await asyncio.sleep(10)
    await clients.write(clients.new_put(PAGE), "east")


async def restart_two_places_while_the_third_goes_on(world, clients, faults, operator):
    await put(clients)
    with ExitStack() as later:
        with faults.stopped("east", "witness"):
            await operator.order(Failover("west", confirm_down=("east", "witness"), accept_missed_deletes=True))
            await clients.write(clients.new_put(PAGE), "west")
            later.enter_context(faults.isolated("west"))
        await asyncio.sleep(8)
        await clients.write(clients.new_put(PAGE), "east")


async def resend_two_deletes_of_one_version(world, clients, faults, operator):
    condition = Condition(one_of=(await put(clients),))
    deletes = [replace(clients.new_put(PAGE), deleted=True, condition=condition, idempotent=True) for _ in range(2)]
    with faults.cut([("west", "east"), ("witness", "east")]):
        tries = asyncio.gather(*(clients.write(one, "east") for one in deletes))
        await asyncio.sleep(0.2)
        await operator.order(Failover("west"))
        await tries
        for one in deletes:
            await clients.write(one, "west", resend=True)


async def fail_over_to_a_restored_standby(world, clients, faults, operator):
    faults.loses_data = True
    [rows] = world.storage.sites["west"].rows
    await put(clients)
    backup = copy.deepcopy(rows.tables)
    for _ in range(5):
        await put(clients)
    with faults.stopped("east"):
        rows.restore(backup)
        await operator.order(Failover("west"))
    order = asyncio.create_task(operator.order(Rejoin("east")))
    # A lost key is withheld only until its finding ends. What it then shows must be right from the start.
    with mock.patch("siteswitch.site.lost_keys._awaited", lambda *_: asyncio.sleep(0, [])):
        while not order.done():
            await clients.read(PAGE, "east")
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("remove", "script", "promise"),
    [
        (no_seal, fail_over_from_a_healthy_site, "complete_report"),
        (no_database_fence, switch_past_a_straggler, "planned_switch"),
        (no_lease_wait, delete_while_the_standby_is_cut_off, "deletes_last"),
        (no_lease_expiry, delete_while_the_standby_is_cut_off, "deletes_last"),
        (no_tombstones_on_failover, fail_over_with_a_delete_unapplied, "deletes_last"),
        (no_digest_check, read_a_corrupt_body, "no_wrong_data"),
        (no_cache_eviction, read_after_each_write, "fresh_reads"),
        (no_keeper_catch_up, lose_the_writer_and_the_witness_disk, "complete_report"),
        (no_fsync, lose_power_everywhere, "progress"),
        (no_fsync, lose_power_everywhere_after_a_failover, "one_writer"),
        (no_drain, switch_with_rows_behind, "planned_switch"),
        (no_losses_in_the_report, fail_over_with_rows_behind, "complete_report"),
        (no_wait_for_a_lone_site, restart_two_places_while_the_third_goes_on, "one_writer"),
        (no_rivals_for_a_delete, resend_two_deletes_of_one_version, "writes_once"),
        (no_return_of_collected_revisions, fail_over_to_a_restored_standby, "no_wrong_data"),
    ],
)
def test_a_promise_holds_with_its_safeguard_and_breaks_without(monkeypatch, remove, script, promise):
    assert run_script(script, Layout()).offences == []
    remove(monkeypatch.setattr)
    assert promise in dict(run_script(script, Layout()).offences)
