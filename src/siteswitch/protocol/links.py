"""The one rule for a link: it is judged by what a reader of its key would get. `site/links.py` gathers the facts.

A row is served only if each key that it lists can be read or is truly absent, and is no older than the link's *pin*.
A pin of 0, or one that a delete has covered, asks for no version. The key must still not be lost or lack its body.
"""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from siteswitch.protocol.journal import State, Store
from siteswitch.protocol.keys import Head, Key, Link
from siteswitch.protocol.loss_states import LossState
from siteswitch.protocol.versions import Version, epoch_of

Awaited = Literal["repair", "conflict"]
_UNTIL = "it is unavailable until "
_MOST_NAMED = 3


class Facts(NamedTuple):
    head: Head
    loss: LossState | None = None
    """Of the lost write that withholds the key, or of the pinned one if it is unsettled against a later upload."""
    lacks_body: bool = False
    is_gone: bool = False
    """The pin is of a lost creation that no repair will bring back."""
    has_stand_in: bool = False
    """The head's body is on its way to a standby. The link asks for no version, or one that meets it is whole here."""


class Verdict(NamedTuple):
    lacks: Store | None = None
    """The store that lacks the pinned row, or the head's body."""
    awaits: Awaited | None = None
    """What a lost write of the key waits for."""
    is_dead: bool = False
    """What it lacks is gone for good. Like a link to a deleted key, it then does no harm."""
    is_replaced: bool = False
    """The key has been written since, so what it lacks is not what the row was saved with."""

    @property
    def is_met(self) -> bool:
        return not self.awaits and (self.is_dead or not self.lacks)

    @property
    def fault(self) -> Store | None:
        """The store that a repair has to mend."""
        return self.lacks if self.lacks and not self.is_dead else "rows" if self.awaits == "repair" else None


def judge(link: Link, facts: Facts) -> Verdict:
    head = facts.head
    awaits: Awaited | None = None if not facts.loss else "conflict" if facts.loss == "conflict" else "repair"
    if head.version < link.version:
        return Verdict("rows", awaits, is_dead=facts.is_gone)
    lacks = head.body.store if head.body and facts.lacks_body and not facts.has_stand_in else None
    return Verdict(lacks, awaits, is_replaced=link.version < head.version)


def is_pinned(link: Link, head: Head) -> bool:
    return head.last_delete < link.version


def is_on_its_way(state: State | None, site: str, head: Head) -> bool:
    """Its body. A watermark passes one that will not come, once that has a finding. Nothing comes to the writer."""
    if not (state and head.body) or state.writer == site:
        return False
    return head.version > state.sites[site].marks.get(head.body.store, 0)


def may_have_passed_a_loss(state: State | None, link: Link, head: Head) -> bool:
    """The head has replaced a pinned version that a failover or a restore may have lost."""
    if not state or not head.last_delete < link.version < head.version:
        return False
    restored = any(link.version <= site.rolled_back for site in state.sites.values())
    latest: Version = max(state.failovers, default=0)
    return restored or (epoch_of(link.version) < epoch_of(head.version) and link.version < latest)


def unmet(links: Iterable[Link], verdicts: Mapping[Link, Verdict]) -> dict[Key, Verdict]:
    return {link.key: verdicts[link] for link in links if not verdicts[link].is_met}


def until(awaited: Mapping[Key, Verdict]) -> str:
    """For a row whose own data is whole. It stays true once the wait has ended."""
    reasons = [
        f"the conflict over {kind} {name} is settled" if verdict.awaits == "conflict" else f"{kind} {name} is repaired"
        for (kind, name), verdict in awaited.items()
    ]
    more = f", and so are {len(reasons) - _MOST_NAMED} more" if len(reasons) > _MOST_NAMED else ""
    return _UNTIL + " and ".join(reasons[:_MOST_NAMED]) + more


def says_until(note: str) -> bool:
    return _UNTIL in note
