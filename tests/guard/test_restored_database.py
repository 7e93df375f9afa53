"""The writer's real database goes back past a put that was acknowledged, and whose fate never reached the scribe."""

import asyncio
import time

from siteswitch import guard
from siteswitch.guard.admission import Admission
from siteswitch.payload import Payload


async def test_the_put_is_reported_lost_though_no_watermark_went_back(lab, monkeypatch):
    auditors = [node.name for node in lab.nodes("east", "auditor")]
    async with guard.connect(lab.config(), "east") as east:
        await east.put("media", "Film", body=Payload(b"first"))
        lab.stall("rows")
        lab.kill(*auditors)
        await asyncio.to_thread(lab.snapshot, "east-rows-0")
        await asyncio.sleep(0.5)
        monkeypatch.setattr(Admission, "settle", lambda *_: None)  # As if the process died as it answered.
        await east.put("media", "Film", body=Payload(b"second"))
        lab.kill("east-rows-0")
    lab.restore("east-rows-0")
    lab.unstall("rows")
    lab.start(*auditors)

    deadline = time.monotonic() + 90
    while not (counts := lab.run("report", "--operation", "damage")[1].get("counts")):
        assert time.monotonic() < deadline, "the put was lost with no finding"
        await asyncio.sleep(0.5)
    assert counts == {"maybe_lost": 1}
