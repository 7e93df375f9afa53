"""What the journal knows of the adopted tables, since either database may forget it, or be lost before it has told."""

import math
from collections.abc import Collection, Mapping

from msgspec import Struct, field
from msgspec.structs import replace

from siteswitch.protocol.versions import Version

Numbers = dict[str, dict[str, int]]
"""How far sequences have counted, by kind and column."""
LOOSE = "loose sequences"
"""In place of a kind, for those that no column owns. Each goes by its own name."""


def ahead(numbers: Numbers, of: Numbers) -> Numbers:
    higher = {
        kind: {name: number for name, number in own.items() if number > of.get(kind, {}).get(name, -math.inf)}
        for kind, own in numbers.items()
    }
    return {kind: own for kind, own in higher.items() if own}


class Adoptions(Struct, frozen=True, omit_defaults=True):
    generation: Version = 0
    """Rises whenever a table is adopted, or a table or a bucket is let go. A database that has a lower one was
    restored to before that, so it may lack a table's triggers, or keep rows whose deletes have been forgotten. It
    serves and commits nothing of the tables until it has caught up with the other site's."""
    changed: dict[str, bool] = field(default_factory=dict)
    """The kinds whose tables have changed at the writer since `adopt` compared them. Each says whether its rows may
    have other names by now, so that a delete could miss its row at the standby."""
    recorded_from: Version = 0
    """Where the first release after 0.5.0 took the journal over. Before that, a bucket may have been given back with
    no record, so its older files may have been deleted there since. It is 0 in an earlier release's state."""
    numbers: Numbers = field(default_factory=dict)
    """The sequences that have moved with no row to carry their numbers, until the standby has taken them."""

    def recording_from(self, version: Version) -> "Adoptions":
        return replace(self, recorded_from=self.recorded_from or version)

    def news(self, changed: Mapping[str, bool]) -> dict[str, bool]:
        """What it does not say yet."""
        return {kind: rekeyed for kind, rekeyed in changed.items() if self.changed.get(kind, -1) < rekeyed}

    def amended(self, generation: Version, changed: Mapping[str, bool], verified: Collection[str]) -> "Adoptions":
        left = {kind: rekeyed for kind, rekeyed in self.changed.items() if kind not in verified}
        return replace(self, generation=max(self.generation, generation), changed=left | self.news(changed))

    def counted(self, moved: Numbers, taken: Numbers) -> "Adoptions":
        left = ahead(self.numbers, taken)
        return replace(self, numbers=left | {k: left.get(k, {}) | own for k, own in ahead(moved, left).items()})
