"""What an auditor does in each phase of a site's life, with the same load on each cell however many there are.

For the counts themselves: python tests/simulation/test_cell_costs.py SHARDS...
"""

import asyncio
import contextlib
import itertools
import sys
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

import pytest

from siteswitch.guard import Payload
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages.keepers import Page
from siteswitch.protocol.operations import Failover, Rejoin, Switch
from siteswitch_lab.simulation import loop as loops
from siteswitch_lab.simulation.layout import Layout, render
from siteswitch_lab.simulation.run import run_script

_EDITS_A_CELL = 10
"""In each burst."""


@dataclass
class Phase:
    seconds: float = 0
    records: int = 0
    """The intents and losses that keepers sent to auditors."""
    calls: Counter[str] = field(default_factory=Counter)
    """Those of auditors, to stores and to other processes."""


async def _live(shards, world, clients, faults, operator):
    phases = {}
    loop, call, now, numbers = world.loop, world.network.call, [Phase()], itertools.count()

    def count(label, calls=1):
        if is_auditor := "auditor" in loop.current.name:
            now[0].calls[label] += calls
        return is_auditor

    async def counted(node, message, timeout_s):
        is_auditor = count(type(message).__name__)
        reply = await call(node, message, timeout_s)
        for records in (entry.records() for entry in reply.entries) if is_auditor and isinstance(reply, Page) else ():
            now[0].records += len(records.intents) + len(records.losses)
        return reply

    async def counted_at_store(label):
        count(label, 0.5)  # Once as it leaves, and once as it is answered.

    @contextlib.contextmanager
    def phase(name):
        began, now[0] = loop.now, phases.setdefault(name, Phase())
        yield
        now[0].seconds, now[0] = loop.now - began, Phase()

    def new_key(kind, cell):
        return next(key for number in numbers if key_hash(key := (kind, str(number))) % shards == cell)

    async def put(site, key, links):
        web = f"{site}-web-{key_hash(key) % shards}"
        guard = world.services[web]
        await world.ask(web, guard.put(*key, data=b"text", body=Payload(render(b"text")), links=links), 30)

    async def edit(site):
        """Each cell gets a file, and pages that list the next cell's."""
        files = [new_key("media", cell) for cell in range(shards)]
        await asyncio.gather(*(put(site, file, []) for file in files))
        cells = [*range(shards)] * (_EDITS_A_CELL - 1)
        await asyncio.gather(*(put(site, new_key("page", cell), [files[(cell + 1) % shards]]) for cell in cells))

    async def order(name, what):
        with phase(name):
            done = await operator.order(what, 200)
        assert done.outcome == "done", done.reason

    world.network.call, world.storage.weather.hold = counted, counted_at_store
    operator._take_inventory = lambda _: None
    await asyncio.sleep(2)
    with phase("edits"):
        await edit("east")
        await asyncio.sleep(1)
    await order("switch", Switch("west"))
    with contextlib.ExitStack() as stall:
        for role in ("rows", "content", "blobs"):
            stall.enter_context(faults.lagging(role, 600))
        await edit("west")
        with faults.stopped("west"):
            await order("failover", Failover("east"))
            await edit("east")
            stall.close()
    await order("rejoin", Rejoin("west"))
    raise _Measured(phases)


class _Measured(Exception):
    """The simulator would go on to check writes that its clients did not make."""


def measure(shards):
    """Each cell has an auditor, a cache node and a web process at each site. Nothing is carried."""
    layout = Layout(shards=shards, auditors=shards, caches=shards, web_processes=shards)
    with pytest.raises(_Measured) as measured:
        run_script(partial(_live, shards), layout, 0)
    return measured.value.args[0]


def test_a_cells_work_in_a_move_does_not_grow_with_the_number_of_cells():
    few, many = measure(5), measure(15)
    for name in few:
        assert many[name].records / 15 <= 1.5 * few[name].records / 5, name
        assert many[name].calls.total() / 15 <= 1.5 * few[name].calls.total() / 5, name
    assert many["failover"].calls["cache.post"] < 15 * 15  # As it would be if each cell posted at each node.


if __name__ == "__main__":
    loops._MAX_STEPS, loops._STEP_SECONDS = 10**12, 1e-8  # The processes of a large site have a core each.
    for shards in map(int, sys.argv[1:]):
        for name, one in measure(shards).items():
            most = ", ".join(f"{label} {calls / shards:.1f}" for label, calls in one.calls.most_common(14))
            print(f"{shards} shards, {name}: {one.seconds:.2f} s. For each cell, {one.records / shards:.0f} records")
            print(f"  and {one.calls.total() / shards:.0f} calls: {most}", flush=True)
