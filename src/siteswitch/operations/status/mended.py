"""Bodies that only the writer has, though the standby's watermark has passed them.

A watermark passes a body that no site has, once that has a finding. A resend may then put it back at the writer alone.
The finding stays open until both sites have it.
"""

import asyncio
from contextlib import suppress

from siteswitch.protocol.keys import Key
from siteswitch.replication.bodies import intents_of, missing_bodies
from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site

_MOST_FINDINGS = 100
_LOOKING_S = 1.0


async def only_at_the_writer(site: Site, writer: str, open_findings: int) -> set[Key] | None:
    """None if there are too many findings to look at, or the stores are too slow to say."""
    if open_findings > _MOST_FINDINGS:
        return None
    ours, theirs = site.stores_of(writer), site.stores_of(site.config.peer_of(writer))
    with suppress(*FAULTS):
        async with asyncio.timeout(_LOOKING_S):
            lines = await site.stores.casebook.findings(None, ["open"], limit=_MOST_FINDINGS)
            heads, keys = await ours.heads({line.key: None for line in lines}), set[Key]()
            for store in ours.bodies:
                lacking = await missing_bodies(theirs, store, intents_of(heads.values(), store))
                keys |= {put.key for put in set(lacking).difference(await missing_bodies(ours, store, lacking))}
            return keys
    return None
