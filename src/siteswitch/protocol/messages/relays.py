"""Calls to relays, besides `Renew`."""

from msgspec import Struct

from siteswitch.protocol.keys import Head, Key, Revision, Verdict, Write
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version


class AwaitReaders(Call[None]):
    """Returns once a quorum of these voters has cleared a safe version."""

    version: Version
    voters: tuple[str, ...]


class StoreFailure(Struct):
    reason: str
    not_sent: bool


class ReadHeads(Call[tuple[Version, Version, list[Head]] | StoreFailure]):
    """This and the next two are the methods of one shard's `Rows`. Floors are those of tombstones and of rows."""

    shard: int
    keys: list[Key]


class ReadRevisions(Call[list[Revision] | StoreFailure]):
    shard: int
    versions: list[Version]


class Commit(Call[list[Verdict] | StoreFailure]):
    shard: int
    writes: list[Write]
    floors: tuple[Version, Version]
    preview: bool = False
