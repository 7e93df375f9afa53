"""What is known of one store of one cell, and how far it may be trusted.

A store's watermark is kept in the cell's database, so it can outlive what it speaks for. A body store therefore keeps
a copy of its watermark inside itself, and a database carries the stamp of the incarnation that was last checked. Only
the store's own answer shows that it is still the store that was verified. Silence shows nothing.

The incarnation changes whenever the store may have lost something. Work that began in one incarnation cannot raise
the watermark in another.
"""

from msgspec import Struct
from msgspec.structs import replace

from siteswitch.protocol.journal import Lane, State, Store
from siteswitch.protocol.versions import ORIGIN, Version


class Empty(Struct, frozen=True, tag=True):
    """It has never been filled, and no copy has begun."""

    incarnation: str


class Copying(Struct, frozen=True, tag=True):
    """It is older than the journal, so only a full copy can make it whole."""

    incarnation: str


class Verified(Struct, frozen=True, tag=True):
    incarnation: str
    through: Version


class RolledBack(Struct, frozen=True, tag=True):
    """It has lost something that it once held."""

    incarnation: str
    through: Version
    """It still holds everything up to here. If that is 0, nothing says what is missing, and a full copy follows."""
    owed: Version
    """It is whole again once it has been verified this far."""


StoreState = Empty | Copying | Verified | RolledBack


class Seen(Struct, frozen=True):
    """The store has answered."""

    mark: Version
    """The watermark that it keeps inside itself."""
    expected: Version = 0
    """A watermark that it is known to have kept before."""


class Silent(Struct, frozen=True):
    """The store has not answered, or it is a database whose new incarnation has not been checked."""


class Record(Struct, frozen=True):
    """What a cell's database holds about the cell's stores, from one snapshot."""

    life: str
    """Changes whenever the database may have lost something: at a restart, a local failover or a restore."""
    admitted: bool
    """The database has been checked in this life, and every reader has heard of it."""
    marks: dict[Lane, list[Version]]
    """By slice."""
    incarnations: dict[Store, int]
    """For the rows, the journal's entry that announced them. For a body store, how often it has been rewound."""
    owed: dict[Store, Version]

    def mark(self, store: Store) -> Version:
        """Rows are whole only with their deletes and idempotency keys, which have a watermark of their own."""
        return min(*self.marks["rows"], *self.marks["tombstones"]) if store == "rows" else min(self.marks[store])

    def incarnation(self, lane: Lane) -> str:
        """What `Rows.advance` must be given by work that begins now."""
        return f"{self.life}/{self.incarnations[lane]}" if lane in ("content", "blobs") else self.life

    def state(self, store: Store, journal_start: Version) -> StoreState:
        incarnation, mark = self.incarnation(store), self.mark(store)
        if mark < self.owed[store]:
            return RolledBack(incarnation, mark if mark >= journal_start else 0, self.owed[store])
        if mark >= journal_start:
            return Verified(incarnation, mark)
        return Copying(incarnation) if mark else Empty(incarnation)


def has_fallen(record: Record, state: State, site: str, shard: int) -> bool:
    """The shard is below a mark that it had reported, and the journal does not know. `state` must be the older."""
    published = state.sites[site]
    return min(record.marks["rows"]) < published.marks.get("rows", 0) >= published.owed(shard)


def is_admitted(record: Record, state: State, site: str, shard: int) -> bool:
    """The database and the journal agree on which incarnation this is, and on what it owes."""
    news, stored = state.sites[site].incarnations.get(shard), record.incarnations["rows"]
    wiped = bool(state.intents) and not stored and record.mark("rows") < ORIGIN
    unstamped = bool(news and (stored < news.announced or record.owed["rows"] < news.owed))
    return record.admitted and not (wiped or unstamped or has_fallen(record, state, site, shard))


def recorded_through(state: StoreState) -> Version:
    """How far the store was verified when it was last heard from. It may have lost any of that since."""
    return state.through if isinstance(state, Verified | RolledBack) else 0


def observe(state: StoreState, seen: Seen | Silent) -> StoreState:
    """The state, given what the store now says. Storing a change gives it a new incarnation."""
    if isinstance(seen, Silent) or seen.mark >= seen.expected:
        return state
    match state:
        case Verified(incarnation, through) if seen.mark < through:
            return RolledBack(incarnation, seen.mark, through)
        case RolledBack(_, through):
            return replace(state, through=min(through, seen.mark))
    return state


def trusted_through(state: StoreState, seen: Seen | Silent) -> Version | None:
    """The store holds every write up to this version now. None means that nobody can know."""
    return None if isinstance(seen, Silent) else min(recorded_through(state), seen.mark)


class Trust(Struct, frozen=True):
    """A store's state, with what it said when it was just asked."""

    state: StoreState
    seen: Seen | Silent

    @property
    def through(self) -> Version | None:
        return trusted_through(self.state, self.seen)

    @property
    def lost_track(self) -> bool:
        """It was whole, and nothing but a full check can say what it lacks now."""
        return isinstance(self.state, RolledBack) and not self.state.through

    def continues(self, earlier: "Trust") -> bool:
        """Whether what was found in the store since the earlier look is still there."""
        same = self.state.incarnation == earlier.state.incarnation
        return same and self.through is not None and self.through >= (earlier.through or 0)
