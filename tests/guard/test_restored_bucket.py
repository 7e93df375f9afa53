"""The standby's real blob store goes back past files that had been verified."""

import asyncio

import pytest

from siteswitch import guard
from siteswitch.payload import Payload

pytestmark = pytest.mark.bare


@pytest.mark.long
async def test_a_report_waits_for_a_bucket_that_is_down_and_lists_what_its_restore_took(make_lab):
    lab = await asyncio.to_thread(make_lab, media=200)
    await asyncio.to_thread(lab.snapshot, "west-blobs-0")
    async with guard.connect(lab.config(), "east") as east:
        await asyncio.gather(*(east.put("media", f"New-{n}", body=Payload(b"%d" % n)) for n in range(200)))
    async with asyncio.timeout(60):
        while lab.run("status")[1]["at_risk_keys"] != 0:
            await asyncio.sleep(1)
    lab.kill("east", "west-blobs-0")
    failover = asyncio.create_task(asyncio.to_thread(lab.run, "failover", "--to", "west"))
    await asyncio.sleep(5)
    await asyncio.to_thread(lab.restore, "west-blobs-0")
    _, answer = await failover
    assert (answer["writer"], answer["complete"], answer["counts"]) == ("west", True, {"dangling": 200})

    lab.start("east")
    code, answer = lab.run("rejoin", "--site", "east")
    assert (code, answer["counts"]) == (0, {"restored": 200})
