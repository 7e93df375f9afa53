"""A parcel is a put's row and body, sealed. It travels beside the journal's entries, on connections of its own."""

from msgspec import Struct, field

from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.messages import Call
from siteswitch.protocol.versions import Version

Parcel = tuple[Version, bytes]
_CHANNEL, _ROWS_CHANNEL = "parcels", "parcel-rows"
"""A failover's writes wait for the rows, so those must not queue behind bodies."""
_IN_TWO, _LENGTH_BYTES = b"row,body", 4
"""Any other parcel begins with a random nonce."""


def in_two(row: bytes, body: bytes) -> bytes:
    """A parcel whose sealed row a keeper can give out alone. Only from level 2."""
    return _IN_TWO + len(row).to_bytes(_LENGTH_BYTES) + row + body


def parts_of(sealed: bytes) -> tuple[bytes, bytes] | None:
    """None if its row and body were sealed as one."""
    if not sealed.startswith(_IN_TWO):
        return None
    start = len(_IN_TWO) + _LENGTH_BYTES
    end = start + int.from_bytes(sealed[len(_IN_TWO) : start])
    return sealed[start:end], sealed[end:]


def for_its_row(sealed: bytes) -> bytes:
    """As little of a parcel as opens to its row."""
    return in_two(parts[0], b"") if (parts := parts_of(sealed)) else sealed


def bytes_in(parcels: list[Parcel]) -> int:
    return sum(len(sealed) for _, sealed in parcels)


class Ship(Call[list[Carriage | None] | None]):
    """To the scribe that numbered these puts. It replies once their intents are safe, with how each is carried, or None
    for one that must not be written. The whole reply is None from a scribe that is out of office."""

    parcels: list[Parcel]
    pins: dict[Version, list[Version]] = field(default_factory=dict)
    """For each put that lists other keys, their versions."""

    @property
    def channel(self) -> str:
        return _CHANNEL


def as_one(calls: list[Ship]) -> Ship:
    return Ship([one for call in calls for one in call.parcels], {v: p for call in calls for v, p in call.pins.items()})


class Shipping(Call[list[Carriage | None] | None]):
    """`Ship`, from a relay that sends these puts' parcels to the keepers itself. They are all of one epoch."""

    versions: tuple[Version, ...]
    pins: dict[Version, list[Version]]


class Delivered(Call[None]):
    """What came of a `Shipping`: the keepers that have all of its parcels on disk. No others are waited for."""

    versions: tuple[Version, ...]
    holders: list[str]


class Keep(Call[list[str]]):
    """To a keeper. The reply names those that have the parcels on disk."""

    epoch: int
    parcels: list[Parcel]
    pass_on: bool = False
    """To the other keepers of its place."""
    connects_for_rows: bool = False
    """It has no parcels, and only opens the connection on which rows are fetched."""

    @property
    def channel(self) -> str:
        return _ROWS_CHANNEL if self.connects_for_rows else _CHANNEL


class Kept(Struct, array_like=True):
    sealed: list[bytes | None]
    """For the first few that were asked for, and at least one."""
    promised: int
    """It will take no parcel of an earlier epoch."""
    forgot_through: Version
    """It may once have had parcels up to here that it now lacks."""
    emptied_through: Version
    """The same, leaving out the doubt of a mere reboot."""


class FetchParcels(Call[Kept]):
    versions: list[Version]
    rows_only: bool = False
    """A keeper may then leave out the bodies, once it has checked that it has them."""

    @property
    def channel(self) -> str:
        return _ROWS_CHANNEL if self.rows_only else _CHANNEL
