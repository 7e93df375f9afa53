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


def unvouched(places: quorum.Places, tips: Tips) -> list[str]:
    """The keepers that have restarted, and may have forgotten a safe entry which only silent ones hold."""
    witnesses = remembering(tips)
    return sorted(name for name, tip in tips.items() if tip.unvouched and not quorum.vouch_for(places, name, witnesses))
