"""Adds to a report's lines when and by whom each write was made, and whether it created, changed or deleted its key."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent
from siteswitch.stores.base import Rows


async def with_actions(rows: Rows, findings: Sequence[Finding], intents: Iterable[Intent]) -> list[Finding]:
    """`rows` is the lines' shard. A key that was created and then changed in writes that were all lost is `created`."""
    known = {intent.version: intent for intent in intents}
    puts = [(f.key, f.version) for f in findings if f.version in known and not known[f.version].deleted]
    changed = await rows.overwrites(puts) if puts else set()

    def described(line: Finding) -> Finding:
        if not (intent := known.get(line.version)):
            return line
        action = "deleted" if intent.deleted else "changed" if line.version in changed else "created"
        return replace(line, written_at=intent.at, action=action, sealed_actor=intent.sealed_actor)

    return [described(line) for line in findings]
