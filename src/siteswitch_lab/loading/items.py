"""Each loaded key's row and body."""

from collections.abc import Callable
from dataclasses import dataclass

from siteswitch.config import BodyStore
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Link, Revision
from siteswitch_lab import seed
from siteswitch_lab.configs import page_store
from siteswitch_lab.plan import Plan

Item = tuple[Revision, Payload]


@dataclass(frozen=True)
class Kind:
    prefix: str
    """What `key_hash` reads before a key's number."""
    count: int
    store: BodyStore
    make: Callable[[int], Item]


def pages(plan: Plan) -> Kind:
    store, files = page_store(plan), plan.options.media * plan.options.pages_list_files

    def make(i: int) -> Item:
        text, payload = seed.page_text(i).encode(), Payload(seed.page_html(i))
        body = Body(store, payload.size, payload.digest)
        links = tuple(Link(*seed.file_name(file)) for file in seed.listed_files(i, files))
        return Revision(*seed.page_name(i), data=text, body=body, links=links), payload

    return Kind("page/Page-", plan.options.pages, store, make)


def files(plan: Plan) -> Kind:
    def make(i: int) -> Item:
        payload = Payload(seed.file_bytes(i))
        return Revision(*seed.file_name(i), body=Body("blobs", payload.size, payload.digest)), payload

    return Kind("media/File-", plan.options.media, "blobs", make)
