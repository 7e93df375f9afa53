"""The writer's real database goes back past a put that was acknowledged, while its watermarks stand still."""

import asyncio
import time

import pytest

from siteswitch import guard
from siteswitch.guard.errors import OutcomeUnknown, Unavailable
from siteswitch.guard.write.admission import Admission
from siteswitch.payload import Payload

pytestmark = pytest.mark.bare


async def damage(lab):
    deadline = time.monotonic() + 90
    while not (counts := lab.run("report", "--operation", "damage")[1].get("counts")):
        assert time.monotonic() < deadline, "the put was lost with no finding"
        await asyncio.sleep(0.5)
    return counts


async def begin_puts(site, bodies):
    """Returns what awaits their answers, once the journal has every intent."""
    intend, intended = Admission.intend, asyncio.Queue()

    async def note(*arguments):
        for version in (versions := await intend(*arguments)):
            intended.put_nowait(version)
        return versions

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Admission, "intend", note)
        puts = asyncio.gather(
            *(site.put("media", name, body=Payload(body)) for name, body in bodies.items()), return_exceptions=True
        )
        for _ in bodies:
            await asyncio.wait_for(intended.get(), 60)
    return puts


async def test_a_put_whose_database_is_lost_as_it_is_acknowledged_is_reported_lost(lab):
    auditors = [node.name for node in lab.nodes("east", "auditor")]
    async with guard.connect(lab.config(), "east") as east:
        await east.put("media", "Film", body=Payload(b"first"))
        lab.stall("rows")
        lab.kill(*auditors)
        await asyncio.to_thread(lab.snapshot, "east-rows-0")
        await asyncio.sleep(0.5)
        await east.put("media", "Film", body=Payload(b"second"))
        lab.kill("east-rows-0")
    lab.restore("east-rows-0")
    lab.unstall("rows")
    lab.start(*auditors)
    assert await damage(lab) == {"lost": 1}


@pytest.mark.long
async def test_a_backup_serves_no_older_row_while_the_auditors_are_down(lab):
    auditors = [node.name for node in lab.nodes("east", "auditor")]
    async with guard.connect(lab.config(), "east") as east:
        await east.put("media", "Film", body=Payload(b"first"))
        lab.stall("rows")
        lab.kill(*auditors)
        await asyncio.to_thread(lab.snapshot, "east-rows-0")
        await asyncio.sleep(2)
        await east.put("media", "Film", body=Payload(b"second"))
        await asyncio.sleep(1)
        lab.kill("east-rows-0")
        await asyncio.to_thread(lab.restore, "east-rows-0")
        for _ in range(30):
            with pytest.raises(Unavailable):
                await east.get("media", "Film")
            await asyncio.sleep(0.1)
    lab.unstall("rows")
    lab.start(*auditors)
    assert await damage(lab) == {"lost": 1}


async def test_puts_that_commit_while_no_scribe_is_in_office_are_unknown_and_outlive_a_restore(lab):
    scribes, names = [node.name for node in lab.nodes("east", "scribe")], [f"Held-{number}" for number in range(8)]
    async with guard.connect(lab.config(), "east") as east:
        await east.put("media", "Film", body=Payload(b"first"))
        lab.pause("east-blobs-0")
        puts = await begin_puts(east, {name: name.encode() for name in names})
        lab.kill(*scribes)
        await asyncio.to_thread(lab.snapshot, "east-rows-0")
        lab.resume("east-blobs-0")
        assert {type(answer) for answer in await puts} == {OutcomeUnknown}
        await asyncio.to_thread(lab.restore, "east-rows-0")
        lab.start(*scribes)
        for name in names:
            assert (await served(east, name)).body.read() == name.encode()


async def served(site, name):
    async with asyncio.timeout(90):
        while True:
            try:
                return await site.get("media", name)
            except Unavailable:
                await asyncio.sleep(0.1)
