"""Calls that change the places, the keys or the level. The scribe's reply is 0 if the rules forbid it."""

from siteswitch.protocol.cases import SiteStatus
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.scribes import Amend


class Invite(Amend):
    """Makes the place the guest, or changes its limit."""

    mbit: float


class Trade(Amend):
    """Shares the place's seat with the guest. The scribe then hands it over, or gives it back."""

    guest: str
    checked_after: str
    """The operation that had last moved the writer when the guest was found whole."""


class Retire(Amend):
    pass


class AskGuest(Call[SiteStatus]):
    """To a guest site's controller, for how far it is."""

    thoroughly: bool = False
    """It first copies the writer's records and conflicts again, and tries the site as a switch would."""


class Spend(Call[float]):
    """To the one auditor of a guest that keeps the account of its full copies. The reply is the seconds to wait."""

    size: int


class NoteKeys(Amend):
    """Both sites hold sealing keys of this generation."""

    generation: int


class RaiseLevel(Amend):
    """See `protocol/levels.py`."""

    level: int
