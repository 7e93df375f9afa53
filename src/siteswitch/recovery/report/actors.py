"""Says whose work a report's lines were. An actor stays sealed in the journal and the casebook, until it is shown."""

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.runtime.sealing import unseal_actor
from siteswitch.stores.carrying import carrying
from siteswitch.stores.sharded import Stores


async def with_actors(stores: Stores, lines: list[Finding]) -> list[Finding]:
    if not any(line.sealed_actor for line in lines):
        return lines
    keys = await carrying(stores).sealing_keys()
    return [replace(line, actor=unseal_actor(keys, line.sealed_actor)) for line in lines]
