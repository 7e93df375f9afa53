"""Who must agree.

A place holds something when most of its keepers do, and it is safe when two places hold it. Any two such quorums share
a keeper. A site that the operator has left alone is the only voter, and is a quorum by itself.
A seat that two places share counts as one place, which holds only what both do. See `seats`.
"""

from collections.abc import Container, Iterable, Mapping

from siteswitch.protocol.versions import Version

Places = Mapping[str, tuple[str, ...]]
"""The keepers of each place."""
Voter = str | tuple[str, str]
"""A place, or else a seat's holder and the guest that shares it."""
Voters = tuple[Voter, ...]

_BLIND_STRIDE = 1000
_STRIDES_AFTER_A_STOP = 5
_STRIDES_OF_TWO_PLACES = 7
_LONE_STEP = 10
_UNFINISHED_GAP = 100


def holding(places: Places, keepers: Container[str]) -> list[str]:
    """The places where most keepers are among these."""
    return [place for place, names in places.items() if 2 * sum(name in keepers for name in names) > len(names)]


def _holders(voter: Voter) -> tuple[str, ...]:
    return (voter,) if isinstance(voter, str) else voter


def names(voters: Voters) -> list[str]:
    return [place for voter in voters for place in _holders(voter)]


def is_shared(voters: Voters) -> bool:
    return not all(isinstance(voter, str) for voter in voters)


def votes(voters: Voters, places: Container[str]) -> int:
    return sum(voter in places if isinstance(voter, str) else all(one in places for one in voter) for voter in voters)


def is_quorum(places: Places, voters: Voters, keepers: Container[str]) -> bool:
    return votes(voters, holding(places, keepers)) >= min(2, len(voters))


def agreed(places: Places, voters: Voters, values: Mapping[str, float]) -> float:
    """The highest value that a whole quorum has reached. A keeper that is not listed counts as 0."""

    def reached(place: str) -> float:
        keepers = places.get(place)
        return sorted(values.get(name, 0) for name in keepers)[(len(keepers) - 1) // 2] if keepers else 0

    by_seat = sorted(reached(voter) if isinstance(voter, str) else min(map(reached, voter)) for voter in voters)
    return by_seat[-min(2, len(voters))] if voters else 0


def safe_version(places: Places, voters: Voters, held: Mapping[str, Version]) -> Version:
    return int(agreed(places, voters, held))


def vouch_for(places: Places, keeper: str, witnesses: Container[str]) -> bool:
    """Whether every quorum that needed this keeper had one of the witnesses in it too."""
    silent = {name for names in places.values() for name in names if name not in witnesses} | {keeper}
    held = [*holding(places, silent), *(place for place, keepers in places.items() if not keepers)]
    return len(held) < 2 or not any(keeper in places[place] for place in held)


def is_every_place(places: Places, keepers: Container[str]) -> bool:
    """Only one place's disks can be old. So what none of these keepers has was never safe, though all have rebooted."""
    return len(holding(places, keepers)) == len(places)


def may_promise(promised: int, epoch: int) -> bool:
    """The number after an epoch is reserved for its handoff, which asks for no promises."""
    return epoch >= promised + 2 or (promised == 0 and epoch == 1)


def next_epoch(promised: Iterable[int]) -> int:
    highest = max(promised)
    return highest + 2 if highest else 1


def may_follow_blind(promised: int, epoch: int) -> bool:
    """Whether a promise lies so far above the last epoch known to have opened that a blind one may be between them.

    Elections that do not finish raise the promises too, but by two at a time.
    """
    half = _BLIND_STRIDE // 2
    return promised // half > epoch // half and promised - epoch > _UNFINISHED_GAP


def blind_epoch(
    promised: Iterable[int], site_index: int, *, was_stopped: bool = False, shared: bool = False, successions: int = 0
) -> int:
    """For a failover that cannot know what the other site did alone: far above its epochs, and never one of them.

    If both sites are told to go on, the one that is told later was stopped when the other was told. So a site that
    has been stopped counts further than one that has not, and the later order wins when they meet. An epoch that is
    `shared` by two places counts furthest, since only such a one takes deletes.

    A site that has missed the handing over of its seat takes it for its own, so successive holders' numbers differ.
    """
    strides = _STRIDES_OF_TWO_PLACES if shared else _STRIDES_AFTER_A_STOP if was_stopped else 1
    half = _BLIND_STRIDE // 2
    own = site_index * half + successions % 2 * half // 2
    return ((max(promised) + half) // _BLIND_STRIDE + strides) * _BLIND_STRIDE + own + 2


def lone_epoch(promised: int) -> int | None:
    """For a site that was alone, and is told again. It keeps to its own numbers while they last, so that no restart
    lets it outrank the other two places."""
    half, epoch = _BLIND_STRIDE // 2, promised + _LONE_STEP
    return epoch if epoch // half == promised // half else None
