"""Who belongs to a deployment, and how that changes. The journal says who belongs, and the file says where they are.

There are three seats, for two sites and a witness, and any two are a quorum. A newcomer is first a *guest*, which
follows the journal, has no vote and serves nothing. It takes a seat in two entries, since a quorum of the old holders
and one of the new may have no place in common. The first entry *shares* the seat, which then counts only when both
places do. The second leaves it to one of them, and the other is the guest. model/seats.pml checks these rules.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Guest, SiteState, State
from siteswitch.protocol.versions import Version


class Listed(NamedTuple):
    """The places in a configuration file, in its order."""

    sites: Sequence[str]
    witnesses: Sequence[str]

    @property
    def has_spares(self) -> bool:
        return len(self.sites) > 2 or len(self.witnesses) > 1


class Seating(NamedTuple):
    """What a state says of the places."""

    sites: tuple[str, ...]
    """In the order of their seats."""
    witness: str = ""
    guest: str = ""
    shared: str = ""
    """The place whose seat the guest shares, if it shares one."""
    retired: tuple[str, ...] = ()
    writer: str = ""

    @property
    def seated(self) -> tuple[str, ...]:
        return (*self.sites, self.witness) if self.witness else self.sites

    @property
    def counted(self) -> tuple[str, ...]:
        """Every place that a quorum may need."""
        return (*self.seated, self.guest) if self.shared else self.seated

    def pair_of(self, site: str) -> tuple[str, ...]:
        """The two sites that a process there works with. A site with no seat takes the standby's in its own eyes."""
        if site in self.sites:
            return self.sites
        return tuple(name if name == (self.writer or self.sites[0]) else site for name in self.sites)


def seating(state: State | None, listed: Listed) -> Seating:
    """With no state it is the file's word, which is a guess if that lists spares.

    Until the first `place add`, a file's only witness takes a seat that is empty, or whose holder it does not list.
    """
    if state is None:
        return Seating(tuple(sorted(listed.sites[:2])), next(iter(listed.witnesses), ""))
    seats = state.seats
    sites = seats.sites or tuple(sorted(state.sites))
    witness = seats.witness or next((name for name in quorum.names(state.voters) if name not in sites), "")
    if seats.guest and witness == seats.guest.name:  # It votes only while it shares a seat.
        witness = ""
    if witness not in listed.witnesses and not (seats.guest or seats.retired):
        witness = listed.witnesses[0] if len(listed.witnesses) == 1 else ""
    shared = next((voter[0] for voter in state.voters if not isinstance(voter, str)), "")
    return Seating(sites, witness, seats.guest.name if seats.guest else "", shared, seats.retired, state.writer)


def among(roster: quorum.Places, names: Collection[str]) -> quorum.Places:
    """Those places' keepers. One that the file does not list has none, and so is silent."""
    listed = {place: keepers for place, keepers in roster.items() if place in names}
    return listed | {place: () for place in names if place not in listed}


def recorded(state: State, now: Seating) -> State:
    """So that a file which lists a newcomer cannot change who is taken to have a seat."""
    return replace(state, seats=replace(state.seats, sites=now.sites, witness=now.witness))


def why_not_invite(state: State, now: Seating, name: str, listed: Listed) -> str:
    if name in now.retired:
        return f"{name} was retired, and a name is never used twice. List the place under a new name."
    if name not in (*listed.sites, *listed.witnesses):
        return f"The configuration does not list {name}. Add `places.{name}` to every machine's file."
    if now.guest not in ("", name):
        return f"{now.guest} is the guest already. Run `place replace` or `place remove {now.guest}` first."
    if state.seats.guest and state.seats.guest.site.standing == "fenced":
        return f"{_astray(name)} Run `place remove {name}`, and add empty stores under a new name."
    if name in listed.witnesses and not now.witness:
        return "There is no witness to replace. The only one that the configuration lists takes the seat by itself."
    return ""


def invited(state: State, now: Seating, name: str, *, is_site: bool, mbit: float) -> State:
    guest = state.seats.guest or Guest(name, is_site, SiteState("rejoining"))
    state = recorded(state, now)
    return replace(state, seats=replace(state.seats, guest=replace(guest, mbit=mbit)))


def why_not_trade(state: State, now: Seating, old: str, new: str) -> str:
    """What must hold when the seat is shared, and still when it is handed over."""
    guest = state.seats.guest
    if not guest or guest.name != new:
        return f"{new} is not the guest. Run `place add {new}` first."
    if old not in now.seated:
        return f"{old} has no seat. The seats are those of {_and(now.seated)}."
    if old == state.writer:
        return f"{old} is the writer. Switch first."
    if guest.is_site != (old in now.sites):
        return f"A site can replace only a site, and a witness only a witness. {new} cannot replace {old}."
    if not set(now.seated) <= set(quorum.names(state.voters)):
        return f"Only {_and(quorum.names(state.voters))} may vote. Bring another place back first."
    if state.failover:
        return "A failover has yet to finish its report. Wait for that."
    [(standby, theirs)] = [(name, site) for name, site in state.sites.items() if name != state.writer]
    if theirs.standing != "member" and not (old == standby and theirs.standing == "abandoned"):
        or_else = f", or else `reconcile --give-up-on {standby}`" if old == standby else ""
        return f"{standby} has not rejoined. Run `rejoin --site {standby}`{or_else}."
    if state.voids:
        return f"Writes may have been made unseen, of which only {standby} can tell. Run `rejoin --site {standby}`."
    if state.uncovered:
        return "The last rejoin's repair is not finished. Run `reconcile`."
    if guest.is_site and guest.site.standing == "fenced":
        return f"{_astray(new)} Run `place remove {new}`, and add empty stores under a new name."
    return ""


def shared(state: State, old: str, at: Version) -> State:
    assert state.seats.guest
    voters = tuple((old, state.seats.guest.name) if voter == old else voter for voter in state.voters)
    return replace(state, voters=voters, seats=replace(state.seats, changed_at=at))


def is_caught_up(state: State, now: Seating, shared_at: Version) -> bool:
    """A put from before the seat was shared may have its only far parcel at the place that leaves. So the two sites
    that remain must have verified all of those."""
    return all(state.sites[now.guest if name == now.shared else name].verified >= shared_at for name in now.sites)


def given_back(state: State, at: Version) -> State:
    voters = tuple(voter if isinstance(voter, str) else voter[0] for voter in state.voters)
    return replace(state, voters=voters, seats=replace(state.seats, changed_at=at))


def handed_over(state: State, now: Seating, at: Version) -> State:
    old, new, guest = now.shared, now.guest, state.seats.guest
    assert guest
    voters = tuple(voter if isinstance(voter, str) else voter[1] for voter in state.voters)
    if not guest.is_site:
        seats = replace(state.seats, witness=new, guest=Guest(old, False, SiteState("rejoining")), changed_at=at)
        return replace(state, voters=voters, seats=seats)
    was, comes = state.sites[old], guest.site
    # Lost writes are judged by when each seat's holder last wrote or went backwards, so those times stay with the seat.
    heir = replace(
        comes,
        standing="member",
        floor=max(comes.floor, comes.marks.get("tombstones", 0)),
        wrote_until=was.wrote_until,
        given_up_at=was.given_up_at,
        last_rollback=max(comes.last_rollback, was.rolled_back),
        mended=max(comes.mended, was.rolled_back),
    )
    # One that was given up on holds writes that nobody has set aside, so it must not follow the journal.
    leaver = Guest(old, True, replace(was, standing="rejoining" if was.standing == "member" else "fenced"))
    sites = {state.writer: replace(state.sites[state.writer], overcollected=False), new: heir}
    order = tuple(new if name == old else name for name in now.sites)
    seats = replace(state.seats, sites=order, guest=leaver, changed_at=at, by_journal=True)
    seats = replace(seats, successions=seats.successions + (state.level > 1))
    return replace(state, voters=voters, sites=sites, seats=seats)


def astray(state: State) -> State:
    """For an opening that may void entries. A guest site may hold their writes, and no rejoin will take those out."""
    guest = state.seats.guest
    return state.with_site(guest.name, replace(guest.site, standing="fenced")) if guest and guest.is_site else state


def why_not_retire(now: Seating, name: str) -> str:
    if name in now.counted:
        return f"{name} has a seat. Run `place replace {name} --with NEW` first."
    return "" if name in (now.guest, *now.retired) else f"{name} is not the guest."


def retired(state: State, name: str) -> State:
    seats = state.seats
    return (
        state
        if name in seats.retired
        else replace(state, seats=replace(seats, guest=None, retired=(*seats.retired, name)))
    )


def _astray(name: str) -> str:
    return f"{name} may hold writes that a failover has voided, or that were given up."


def _and(names: Collection[str]) -> str:
    return " and ".join(names)
