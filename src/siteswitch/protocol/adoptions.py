"""What the journal knows of the adopted tables, since either database may forget it, or be lost before it has told."""

from collections.abc import Collection, Mapping

from msgspec import Struct, field

from siteswitch.protocol.versions import Version


class Adoptions(Struct, frozen=True, omit_defaults=True):
    generation: Version = 0
    """Rises whenever a table is adopted or let go. A database that has a lower one was restored to before that, so it
    may lack a table's triggers, or keep rows whose deletes have been forgotten. It serves and commits nothing of the
    tables until it has caught up with the other site's."""
    changed: dict[str, bool] = field(default_factory=dict)
    """The kinds whose tables have changed at the writer since `adopt` compared them. Each says whether its rows may
    have other names by now, so that a delete could miss its row at the standby."""

    def news(self, changed: Mapping[str, bool]) -> dict[str, bool]:
        """What it does not say yet."""
        return {kind: rekeyed for kind, rekeyed in changed.items() if self.changed.get(kind, -1) < rekeyed}

    def amended(self, generation: Version, changed: Mapping[str, bool], verified: Collection[str]) -> "Adoptions":
        left = {kind: rekeyed for kind, rekeyed in self.changed.items() if kind not in verified}
        return Adoptions(max(self.generation, generation), left | self.news(changed))
