"""The stores' certificates come from a new authority, while their clients run."""

import asyncio

import pytest
import trustme

from siteswitch.payload import Payload
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect

pytestmark = pytest.mark.bare

OBJECT = ("media", "before"), 1


async def test_clients_that_are_running_trust_an_authority_that_is_appended(make_lab):
    lab = await asyncio.to_thread(make_lab, stores_only=True, store_tls=True)
    folder, plan, stores = lab.folder, lab.folder.plan, connect(lab.config("east").places["east"], far=True)
    await stores.install(1)
    for bodies in stores.bodies.values():
        await bodies.put(OBJECT, Payload(b"bytes"))
        await bodies.get_nearest([OBJECT])

    authority = trustme.CA()
    folder.ca_file.write_bytes(folder.ca_file.read_bytes() + authority.cert_pem.bytes())
    hosts = {plan.host_from(place, node) for node in plan.nodes for place in plan.places}
    leaf = authority.issue_cert("siteswitch", "127.0.0.1", *hosts)
    folder.cert_file.write_bytes(leaf.cert_chain_pems[0].bytes())
    folder.key_file.write_bytes(leaf.private_key_pem.bytes())
    names = [node.name for node in lab.nodes("east") if node.role in ("blobs", "content")]
    await asyncio.to_thread(lab.kill, *names)
    await asyncio.to_thread(lab.start, *names)

    async def serves(bodies):
        try:
            return all([await bodies.get(OBJECT), *await bodies.get_nearest([OBJECT])])
        except StoreError:
            return False

    async with asyncio.timeout(60):
        for bodies in stores.bodies.values():
            while not await serves(bodies):
                await asyncio.sleep(0.2)
    await stores.close()
