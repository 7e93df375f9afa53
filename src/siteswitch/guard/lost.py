"""The one rule for whether a key is lost. Reads, listings and conditions all ask it.

A key is lost while a put above its head is lost, may have been acknowledged, and awaits its repair. What lies beneath
that put is then no answer. A replay, a later write or a delete raises the head, and a give-up ends the finding.
"""

from collections.abc import Sequence
from typing import NamedTuple

from siteswitch.guard.collected import no_head
from siteswitch.guard.errors import Missing
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Key, Write
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.stores.base import Floors, Rows
from siteswitch.stores.sharded import Stores

LOST = "Its newest write was lost, and has not been repaired yet."
_PAGE = 100


class ListingStops(Missing):
    """The next key is lost, so a listing would omit it or give an older version."""

    def __init__(self, name: str) -> None:
        super().__init__("The listing has come to a key whose newest write was lost, and has not been repaired yet.")
        self.name = name


class Current(NamedTuple):
    floors: Floors
    heads: dict[Key, Head]
    data: dict[Key, bytes]
    lost: dict[Key, list[Intent]]
    """The lost keys, each with its lost puts in version order."""


async def read_current(stores: Stores, shard: int, keys: Sequence[Key], most_bytes: int | None = None) -> Current:
    """One query, unless a key has an unreleased loss above its head."""
    floors, heads, data, beneath = await stores.rows[shard].read(list(dict.fromkeys(keys)), most_bytes)
    lost = await _lost(stores, shard, {key: heads.get(key) or no_head(key) for key in beneath}) if beneath else {}
    return Current(floors, heads, data, lost)


async def _lost(stores: Stores, shard: int, heads: dict[Key, Head]) -> dict[Key, list[Intent]]:
    rows = stores.rows[shard]
    losses = await rows.losses_above([(key, head.version) for key, head in heads.items()])
    voids = [] if all(loss.certain for loss in losses) else await rows.voids()

    def may_be_acknowledged(loss: Loss) -> bool:
        """A put with no outcome was acknowledged to nobody, unless a failover has voided that outcome."""
        put = loss.intent
        overtaken = 0 < put.basis < heads[put.key].version
        return loss.certain or (not overtaken and any(put.version < below for _, below in voids))

    if not (puts := [loss.intent for loss in losses if not loss.intent.deleted and may_be_acknowledged(loss)]):
        return {}
    known = dossiers(await stores.findings_of(list({put.key: None for put in puts})))
    # One that was in flight as its database restarted was settled then, so no failover has voided its outcome.
    certain = {loss.intent.version for loss in losses if loss.certain}
    restarted = {put.version for put in puts for f in known[put.key].of_write(put.version) if f.operation == DAMAGE}
    puts = [put for put in puts if put.version in certain or put.version not in restarted]
    ended = {end.version for end in await rows.ends([put.version for put in puts])}
    ended |= {put.version for put in puts if any(f.state != "open" for f in known[put.key].of_write(put.version))}
    if cleared := list({put.key: None for put in puts if put.version in ended}):
        # An end vouches only for a head that is read after it, since a replay may have come in between.
        _, now = await rows.heads(cleared)
        ended -= {put.version for put in puts if now.get(put.key, no_head(put.key)) != heads[put.key]}
    lost: dict[Key, list[Intent]] = {}
    for put in puts:
        if put.version not in ended:
            lost.setdefault(put.key, []).append(put)
    return lost


async def is_resend(rows: Rows, put: Write, lost: Sequence[Intent]) -> bool:
    """For a conditional put of a lost key. Only a resend goes on, since the database judges that by its first try."""
    request = put.request
    return bool(request and (any(one.request == request for one in lost) or await rows.remembered([request])))


async def next_lost(stores: Stores, shard: int, after: Key) -> Key | None:
    """The shard's next lost key of that kind."""
    while keys := [key for key in await stores.rows[shard].beneath_losses(after, _PAGE) if key[0] == after[0]]:
        lost, after = (await read_current(stores, shard, keys)).lost, keys[-1]
        if lost:
            return next(key for key in keys if key in lost)
    return None
