"""The calls by which a guard gives the standby a body that is too large to carry, before its put commits."""

from siteswitch.protocol.keys import Body, Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.versions import Version

PIECE_BYTES = 256 << 10


class Forward(Call[None]):
    """To an auditor, which keeps it in a temporary file. No store sees it, so it needs no intent."""

    store: Copied
    upload: str
    offset: int
    packed: bytes
    """At most `PIECE_BYTES`, compressed."""

    @property
    def channel(self) -> str:
        return self.store


class Deposit(Call[bool]):
    """Once the put's intent is safe. The reply is true when the upload is durable in the store, as that put's body.

    It is false for a put that has ended, or that can no longer commit.
    """

    upload: str
    key: Key
    version: Version
    body: Body

    @property
    def channel(self) -> str:
        return self.body.store


class Abandon(Call[None]):
    store: Copied
    upload: str

    @property
    def channel(self) -> str:
        return self.store


class TryLane(Call[None]):
    """Takes the way that an upload would, and leaves nothing behind."""

    store: Copied
    cell: int

    @property
    def channel(self) -> str:
        return self.store
