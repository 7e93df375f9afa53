"""What the keepers' tips show when they are taken together."""

from collections.abc import Mapping

from siteswitch.protocol import quorum
from siteswitch.protocol.messages.keepers import Tip

Tips = Mapping[str, Tip]
"""By keeper."""


def newest(tips: Tips) -> Tip:
    return max(tips.values(), key=lambda tip: tip.last)


def voting(tips: Tips) -> dict[str, Tip]:
    return {keeper: tip for keeper, tip in tips.items() if tip.health == "voting"}


def remembering(tips: Tips) -> dict[str, Tip]:
    """Those not known to have lost anything."""
    return {keeper: tip for keeper, tip in tips.items() if tip.health != "amnesiac"}


def decisive(places: quorum.Places, tips: Tips) -> bool:
    """Whether these come from a quorum, and so include the latest epoch that has opened."""
    voters = voting(tips)
    state = newest(voters).state if voters else None
    return quorum.is_quorum(places, state.voters if state else tuple(places), voters)


def include_a_lone_site(places: quorum.Places, tips: Tips) -> bool:
    """Whether the latest epoch among these has one voter, and these are a quorum of it."""
    state = newest(tips).state if tips else None
    return state is not None and state.alone and quorum.is_quorum(places, state.voters, voting(tips))


def can_vouch(places: quorum.Places, keeper: str, tips: Tips) -> bool:
    """Whether these peers know all that the keeper may have forgotten. Its whole place may have gone back with it."""
    [neighbours] = (names for names in places.values() if keeper in names)
    return quorum.vouch_for(places, keeper, voting(tips).keys() | (remembering(tips).keys() - set(neighbours)))


def in_doubt(places: quorum.Places, tips: Tips) -> tuple[str, str] | None:
    """If two places answer and make no quorum: the keepers whose disks may be old, and the place that could tell."""
    answered, keepers = quorum.holding(places, tips), sorted(tips.keys() - voting(tips).keys())
    silent = sorted(places.keys() - answered)
    return (" and ".join(keepers), silent[0]) if len(answered) > 1 and silent and keepers else None
