"""Reads a shard's losses a page at a time."""

from collections.abc import AsyncIterator

from siteswitch.protocol.journal import Loss
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.stores.base import Rows


async def pages_of_losses(
    rows: Rows, size: int, *, after: Version = 0, below: Version = NEWER_THAN_ANY, unreleased: bool = False
) -> AsyncIterator[list[Loss]]:
    while page := [
        loss for loss in await rows.losses(after, size, unreleased=unreleased) if loss.intent.version < below
    ]:
        yield page
        after = page[-1].intent.version
