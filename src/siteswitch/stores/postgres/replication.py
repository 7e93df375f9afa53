"""Keeps one shard subscribed to the same shard at the other site."""

from urllib.parse import quote, urlsplit

from siteswitch.stores.postgres.database import TIMEOUT_S, Database


async def follow(here: Database, peer: Database, *, from_now: bool) -> None:
    """Any number of callers may race: they choose the same slot, and the database lets one of them subscribe."""
    [subscription] = await here.fetch("TABLE subscription")
    if from_now and subscription["attached"]:
        # At once, even if the peer cannot be reached. The next caller then makes a new one.
        await here.fetch("ALTER SUBSCRIPTION siteswitch DISABLE")
    slots = {slot["name"]: slot for slot in await peer.fetch("TABLE slots")}
    slot = slots.pop(subscription["slot"], None)
    next_slot = subscription["next_slot"]
    # A position beyond the peer's log comes from before a restore. The stream would skip everything up to it.
    sound = slot and slot["usable"] and subscription["attached"] and (subscription["position"] or 0) <= slot["log_end"]

    if unused := [name for name, other in slots.items() if name != next_slot and not other["active"]]:
        # A subscription that changed meanwhile may own one of them.
        if await here.value("SELECT next_slot FROM subscription") != next_slot:
            return
        await peer.fetch("SELECT drop_slots($1)", unused)

    # A new slot that a caller left unused would hold the peer's log.
    if not sound or from_now or next_slot in slots:
        await peer.fetch("SELECT make_slot($1)", next_slot)
        # Rows that arrive before a restore has made the triggers would move no head.
        await here.fetch("SELECT subscribe($1, $2)", next_slot, _address(peer), timeout_s=2 * TIMEOUT_S, vet="first")
    elif slot and not slot["active"]:
        await here.fetch("SELECT reconnect($1)", _address(peer))


def _address(peer: Database) -> str:
    """Names only the node that leads now, since PostgreSQL would wait for ever on a paused one in a list."""
    url = urlsplit(peer.url)
    password = f"password={quote(peer.password.reveal(), safe='')}"
    return url._replace(query=f"{url.query}&{password}" if url.query else password).geturl()
