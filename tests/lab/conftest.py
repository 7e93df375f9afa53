import asyncio

import pytest

from siteswitch.payload import Payload
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect


@pytest.fixture
async def stores():
    """`stores(lab, site)` connects directly; with `reader`, as that place or node would."""
    opened = []

    def open_stores(lab, site, reader=None):
        opened.append(connect(lab.config(reader).places[site]))
        return opened[-1]

    yield open_stores
    await asyncio.gather(*(site.close() for site in opened))


@pytest.fixture
def eventually():
    """Repeats a call until its result is true. Stores may fail meanwhile."""

    async def repeat(attempt):
        async with asyncio.timeout(120):
            while True:
                try:
                    if result := await attempt():
                        return result
                except (StoreError, OSError):
                    pass
                await asyncio.sleep(0.2)

    return repeat


@pytest.fixture
def round_trip():
    """Whether a site's content and blob stores both give back what is put in."""

    async def put_and_get(site, name):
        object_ = (("page", name), 1)
        for store in site.bodies.values():
            await store.install()
            await store.put(object_, Payload(b"bytes"))
        return all([(await store.get(object_)).read() == b"bytes" for store in site.bodies.values()])

    return put_and_get
