"""A program whose event loop ends while Cassandra's driver connects, each time a little further on."""

import asyncio
import contextlib
import sys
from pathlib import Path

from siteswitch.guard import load_config
from siteswitch.stores.base import StoreError
from siteswitch.stores.cassandra.bodies import CassandraBodies


async def end_after(seconds, config, closes):
    async def keep_asking():
        while True:
            with contextlib.suppress(StoreError):
                await store.owner()
            await asyncio.sleep(0)

    store = CassandraBodies(config)
    asking = asyncio.create_task(keep_asking())
    if closes:
        await asyncio.sleep(0.001)
        await store.close()
    await asyncio.wait([asking], timeout=seconds)
    assert not asking.done(), asking.exception()


if __name__ == "__main__":
    content = load_config(Path(sys.argv[1])).places["east"].content
    for step in range(40):
        asyncio.run(end_after(0.001 * 1.1**step, content, sys.argv[2] == "closed"))
    print("ended")
