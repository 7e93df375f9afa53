"""Garage in several set-ups: the longest gap between uploads while one is frozen, and what overload costs.

Usage: python frozen_garage.py FOLDER [SET_UP...]

Uploads are made as the guard makes them: 80 ms for the intent, and a new name after `NodeSilent`.
"""

import asyncio
import itertools
import os
import random
import shutil
import sys
import time
import tomllib
from pathlib import Path

import tomli_w
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import NodeSilent, StoreError
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab import lifecycle
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import name_nodes, on_one_machine
from siteswitch_lab.servers.garage import Garage

SET_UPS = {
    "1000": [{"rpc_timeout_msec": 1000}] * 3,
    "300": [{"rpc_timeout_msec": 300}] * 3,
    "150": [{"rpc_timeout_msec": 150}] * 3,
    "1000-150-150": [{"rpc_timeout_msec": timeout} for timeout in (1000, 150, 150)],
    "degraded": [{"rpc_timeout_msec": 1000, "consistency_mode": "degraded"}] * 3,
    "two-pairs": [{"rpc_timeout_msec": 1000, "replication_factor": 4}] * 4,
}
numbers, changes, write_settings = itertools.count(1), [{}] * 3, Garage.write_settings
Garage.write_settings = lambda self, suffix, text: write_settings(
    self, suffix, tomli_w.dumps(tomllib.loads(text) | (changes[self.node.index] if self.node.place == "east" else {}))
)


async def upload(store, size=16_000):
    """When it was acknowledged, or None."""
    payload = Payload(os.urandom(size))
    for _ in range(5):
        await asyncio.sleep(0.08)
        try:
            await store.put((("media", "measured"), next(numbers)), payload)
            return time.monotonic()
        except NodeSilent:
            continue
        except StoreError:
            break
    return None


async def gap(lab, store, node, rate):
    async def load():
        uploads, end = [], time.monotonic() + 4
        while time.monotonic() < end:
            uploads.append(asyncio.create_task(upload(store)))
            await asyncio.sleep(random.expovariate(rate))
        return end, await asyncio.gather(*uploads)

    loading = asyncio.create_task(load())
    await asyncio.sleep(1)
    await asyncio.to_thread(lab.pause, node)
    end, moments = await loading
    await asyncio.to_thread(lab.resume, node)
    await asyncio.sleep(3)
    return round(max(b - a for a, b in itertools.pairwise(sorted(m for m in moments if m)) if a < end), 2)


async def burst(store, count, size, at_once):
    began = time.monotonic()
    try:
        failed = (await asyncio.wait_for(each(range(count), lambda _: upload(store, size), at_once), 70)).count(None)
    except TimeoutError:
        return "unfinished after 70 s"
    return f"{time.monotonic() - began:.1f} s, {failed} failed"


async def measure(lab, nodes):
    store = S3Bodies(lab.config().places["east"].blobs)
    await burst(store, 50, 16_000, 4)
    for rate in (15, 100):
        print(f"  gaps at {rate}/s:", [await gap(lab, store, node, rate) for node in nodes], flush=True)
    print("  1,500 of 16 KB, 200 at once:", await burst(store, 1500, 16_000, 200), flush=True)
    print("  12 of 24 MiB, 6 at once:", await burst(store, 12, 24 << 20, 6), flush=True)
    await store.close()


def plan_with_four(options, block):
    plan = on_one_machine(options, block)
    wanted = [(node.place, node.role, node.host) for node in plan.nodes]
    fourth = "east", "blobs", f"127.{block[0]}.{block[1]}.{2 + len(wanted)}"
    return replace(plan, nodes=name_nodes([*wanted, fourth]))


def admin_with_pairs(self, endpoint, body=None):
    if endpoint == "UpdateClusterLayout" and len(body["roles"]) == 4:
        body = {"roles": [role | {"zone": f"pair-{index // 2}"} for index, role in enumerate(body["roles"])]}
    return admin(self, endpoint, body)


folder, admin, Garage._admin = Path(sys.argv[1]), Garage._admin, admin_with_pairs
for name in sys.argv[2:] or SET_UPS:
    changes = SET_UPS[name]
    lifecycle.on_one_machine = plan_with_four if len(changes) == 4 else on_one_machine
    with Lab.up(folder, size="ha", content=False, cache=False, stores_only=True) as lab:
        print(f"{name}, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
        asyncio.run(measure(lab, [node.name for node in lab.nodes("east", "blobs")]))
    shutil.rmtree(folder)
