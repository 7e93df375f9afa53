"""How many files an auditor fetches at once, over a link that connections share equally."""

import asyncio
from dataclasses import dataclass

from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Body
from siteswitch.replication.bodies import fetch_bodies
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

FILE = Payload(bytes(16 << 10))
FILES = range(1, 700)
ROUND_TRIP_S = 0.08


@dataclass
class Copying:
    mbit: float
    most_at_once: range
    judged_from: int = 0
    stall_s: float = 0
    """Of the store that the files are put in."""
    trailing_s: tuple[float, ...] = ()
    """What the first looks at the journal seem to show."""

    async def __call__(self, world, clients, faults, operator):
        site, stalled_until = world.services["west-auditor-0"]._site, world.loop.now + self.stall_s
        pacer, crossing, counts = site.pacers["blobs"], set(), []
        look, seeming = pacer._trailing_s, iter(self.trailing_s)

        async def get(object_):
            crossing.add(object_)
            counts.append(len(crossing))
            await asyncio.sleep(ROUND_TRIP_S + len(crossing) * FILE.size / (self.mbit * 125_000))
            crossing.remove(object_)
            return FILE

        async def put(object_, payload, replace):
            await asyncio.sleep(stalled_until - world.loop.now)

        async def trailing_s():
            return next(seeming, await look())

        site.peer.bodies["blobs"].get, site.stores.bodies["blobs"].put, pacer._trailing_s = get, put, trailing_s
        intents = [Intent(("media", f"File-{n}"), n, body=Body("blobs", FILE.size, FILE.digest)) for n in FILES]
        fetching = fetch_bodies(site, site.peer, "blobs", intents, dict.fromkeys(FILES, False))
        await world.ask("west-auditor-0", fetching, 30)
        assert len(counts) == len(FILES)
        assert max(counts[self.judged_from :]) in self.most_at_once

    def offences(self, *, witness):
        return run_script(self, Layout(witness=witness)).offences


def test_a_wide_link_is_soon_filled():
    assert Copying(1000, range(90, 97)).offences(witness=False) == []


def test_copies_that_queue_on_a_narrow_link_are_not_joined_by_many_more():
    assert Copying(10, range(10, 40)).offences(witness=False) == []


def test_a_stall_of_the_sites_own_store_is_not_followed_by_a_burst():
    assert Copying(10, range(10, 40), stall_s=5).offences(witness=False) == []


def test_once_the_journal_has_trailed_the_queue_is_let_shrink():
    assert Copying(10, range(8, 16), judged_from=600, trailing_s=(0.2,)).offences(witness=True) == []


def test_one_late_answer_from_a_keeper_changes_nothing():
    assert Copying(1000, range(90, 97), judged_from=300, trailing_s=(0.07, 0) * 20).offences(witness=True) == []
