"""How much a site has yet to receive, from its auditors."""

import asyncio

from siteswitch.protocol.messages.transfers import Copied, Left, WhatIsLeft
from siteswitch.site import Site


async def what_is_left(site: Site, at: str, timeout_s: float = 1.0) -> dict[Copied, Left]:
    """By store. The shares of auditors that do not answer are missing until others take them over, so it is an estimate
    and proves nothing. A store for which no auditor speaks is left out."""
    calls = (site.network.call(auditor, WhatIsLeft(), timeout_s) for auditor in site.config.places[at].auditors)
    total: dict[Copied, Left] = {}
    for answer in await asyncio.gather(*calls, return_exceptions=True):
        for store, left in () if isinstance(answer, BaseException) else answer.items():
            total[store] = total.get(store, Left()) + left
    return total
