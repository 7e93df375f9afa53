"""One auditor's journal reads over 4,000 writes to 16 shards, and the simulator's processor time meanwhile.

Usage: python journal/scale/shared_reader.py
"""

import asyncio
import time
from collections import Counter

from siteswitch.protocol import journal
from siteswitch.protocol.messages.keepers import Read
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

AUDITOR = "west-auditor-0"


async def measure(world, clients, faults, operator):
    await asyncio.sleep(3)
    counts, loop, call, decode = Counter(), world.loop, world.network.call, journal._decode_records

    async def calling(node, message, timeout_s):
        counts["reads"] += loop.current.name == AUDITOR and isinstance(message, Read)
        return await call(node, message, timeout_s)

    def decoding(packed):
        records = decode(packed)
        counts["intents decoded"] += len(records.intents) * (loop.current.name == AUDITOR)
        return records

    world.network.call, journal._decode_records = calling, decoding
    began, writes = time.process_time(), []
    for tick in range(200):
        keys = [("page", f"{tick}-{n}") for n in range(20)]
        writes += [asyncio.create_task(clients.write(clients.new_put(key), "east")) for key in keys]
        await asyncio.sleep(0.01)
    await asyncio.gather(*writes)
    print(dict(counts), f"{time.process_time() - began:.1f} s for the whole deployment", flush=True)


if __name__ == "__main__":
    run_script(measure, Layout(shards=16), 0)
