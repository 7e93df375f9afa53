"""Earlier releases left out marks that today's data has. The upgrade says how far their data goes, in two bookmarks,
and in that data the lack of a mark proves nothing. See journal/old-data.md."""

from collections.abc import Mapping

from siteswitch.protocol.cases import Reason
from siteswitch.protocol.versions import Version

UNMARKED = "unmarked through"
"""Up to this version, a row may follow a delete of its key, and a tombstone may be a give-up's, without saying so."""
UNCOMPARED = "generated values are uncompared"
"""Rows may lack the digests of their generated values. It goes once `adopt` has compared every table."""


def unmarked_through(*bookmarks: Mapping[str, str]) -> Version:
    return max(int(some.get(UNMARKED, 0)) for some in bookmarks)


def reason_in(note: str) -> Reason | None:
    """Releases up to 0.6.1 recorded why a lost write was removed only in these sentences."""
    if note.startswith("a later write has replaced it"):
        return "superseded" if ":" in note else "replaced"
    return "uncommitted" if note == "no site has it, and its own site never acknowledged it" else None
