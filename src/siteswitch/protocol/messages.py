"""Every call between harness processes, with its reply."""

from functools import cache
from typing import Any, Generic, Literal, TypeVar, get_args

from msgspec import Struct

from siteswitch.protocol.cases import AnyOrder, Finding, Operation, Switch
from siteswitch.protocol.journal import Entry, Fate, Intent, Lane, Loss, State
from siteswitch.protocol.keys import Head, Key, Revision, Verdict, Write
from siteswitch.protocol.versions import Version

Reply = TypeVar("Reply")


class Call(Struct, Generic[Reply], tag=True, array_like=True):
    pass


# To keepers.


class Tip(Struct):
    """The end of one keeper's chain."""

    health: Literal["voting", "checking", "amnesiac"]
    promised: int
    start: Version
    safe: Version
    last: Version
    intents: int
    elapsed_ms: int
    state: State | None
    silent_s: float
    """How long since a scribe last reached it."""
    attentive: bool
    """It has run without a break since then, so nobody can truthfully have called it stopped."""
    missed_nothing: bool = False
    """The other two places cannot have acknowledged a delete that it lacks."""
    full: bool = False
    """Its disk has room left only for the entries that hold no intent."""
    unvouched: bool = False
    """It started while a place was silent that alone could have shown its disk to be an old copy."""


class Peek(Call[Tip]):
    pass


class Gossip(Call[tuple[int, Tip]]):
    """Tells a peer how far the sender's disk has ticked. The reply has the highest tick that the peer knew of."""

    keeper: str
    tick: int


class Promise(Call[tuple[bool, Tip]]):
    epoch: int
    forced: bool = False
    """The operator says that the peers against which a restarted keeper would check itself are stopped."""


class Appended(Struct, array_like=True):
    promised: int
    held: Version
    """The chain is on disk up to here. 0 if the keeper cannot say so."""


class Append(Call[Appended]):
    epoch: int
    entries: list[Entry]
    safe: Version


class Page(Struct, array_like=True):
    entries: list[Entry]
    start: Version
    """Entries up to here have been collected."""
    safe: Version


class Read(Call[Page | None]):
    """The safe entries above `after`. The reply is None from a keeper that cannot be sure."""

    after: Version
    wait_s: float = 0
    unsafe: bool = False
    toward: Version = 0
    """Read the chain that ends at this version instead, if the keeper has it."""
    limit: int = 10_000
    """About this many versions at most."""


class Grant(Struct, array_like=True):
    """The holder must take in the rest before it relies on `granted`."""

    granted: bool
    since: Version
    safe: Version
    through: Version
    deletes: list[Intent]
    fates: list[tuple[Version, Fate]]
    state: State
    passed_on: dict[str, float] = {}
    """From a relay, in place of `granted`: the seconds left of each keeper's lease when the call arrived."""
    readers: int = 0
    """From a relay: about how many processes read at the site."""


class Renew(Call[Grant | None]):
    holder: str
    """Empty to hear the news without taking a lease."""
    site: str
    safe: Version
    seen: Version
    """Every reader under this holder's leases has seen the journal up to here."""
    wait_s: float = 0
    heard: Version = 0
    """The holder itself has. For a relay, it is ahead of `seen`."""


class AwaitCleared(Call[bool]):
    """Waits until every holder of this keeper's leases has seen a safe version, or has let its lease run out."""

    version: Version
    wait_s: float


# To relays, besides `Renew`.


class AwaitReaders(Call[None]):
    """Returns once a quorum of these voters has cleared a safe version."""

    version: Version
    voters: tuple[str, ...]


class StoreFailure(Struct):
    reason: str
    not_sent: bool


class ReadHeads(Call[tuple[Version, Version, list[Head]] | StoreFailure]):
    """This and the next two are the methods of one shard's `Rows`. Floors are those of tombstones and of rows."""

    shard: int
    keys: list[Key]


class ReadRevisions(Call[list[Revision] | StoreFailure]):
    shard: int
    versions: list[Version]


class Commit(Call[list[Verdict] | StoreFailure]):
    shard: int
    writes: list[Write]
    floors: tuple[Version, Version]
    preview: bool = False


# To scribes.


class Admitted(Struct, array_like=True):
    answer: Literal["yes", "not_me", "soon", "elsewhere", "overloaded", "alone", "unknown"]
    """Only `yes` and `unknown` put anything in the journal."""
    first: Version = 0
    """The first intent's version. The others follow it in order."""


class Intend(Call[Admitted]):
    """Returns once the intents are safe. With none, it asks whether this site takes writes."""

    intents: list[Intent]
    attempt: str = ""
    """Names this call, so that a copy of it gets the same answer. A stray copy of a delete could be applied."""


class Settle(Call[None]):
    fates: list[tuple[Version, Fate]]


class Amend(Call[Version | None]):
    """A change to the journal's state. The reply is the entry that holds it, or None from a scribe out of office."""

    site: str


class Marks(Amend):
    marks: dict[Lane, Version]
    floor: Version


class Distrust(Amend):
    """Readers must not use this store until it has caught up with the present."""

    store: str


class Lose(Amend):
    """Committed writes whose rows neither site holds any more."""

    losses: list[Loss]


class Confirm(Amend):
    """This delete has committed. By the reply it has a safe fate, though an earlier one would stand."""

    version: Version


class Standing(Amend):
    standing: Literal["member", "rejoining", "abandoned"]
    opened_by: str
    """The operation that last moved the writer, as the caller knows it."""


class Reported(Amend):
    operation: str


class Progress(Struct):
    operation: str
    steps: list[str]
    behind: int = 0
    outcome: Literal["done", "refused", "aborted"] | None = None
    reason: str = ""
    pause_s: float | None = None

    @property
    def step(self) -> str:
        return self.steps[-1]


class Inherit(Call[Progress]):
    """Tells a standby's scribe to carry out a switch. Repeat it to follow the progress."""

    operation: str
    order: Switch
    seen_step: str = ""
    begun: bool = False
    """It may have begun already, so a scribe that has restarted must not begin it again."""


class Seize(Call[Progress]):
    """Tells a scribe to carry out a failover. Repeat it to follow the progress."""

    operation: str
    confirm_down: tuple[str, ...]
    expect_epoch: int | None
    seen_step: str = ""
    begun: bool = False


class Inquire(Call[Progress | None]):
    """Asks how a move stands. With `cancel`, ends a switch that has not fenced yet."""

    operation: str
    cancel: bool = False


class Handoff(Struct):
    """The old scribe's last entry, and with it the right to open the next epoch."""

    final: Entry
    fenced_s: float


class Yield(Call[Handoff | None]):
    operation: str
    epoch: int
    heir: str
    budget_s: float
    """How long the old scribe waits for the heir's opening."""


# To auditors and controllers.


class Ping(Call[list[str]]):
    """The reply names the operations that the process is running."""


class StandAside(Call[None]):
    """Asks an auditor to sweep nothing for a moment, and to leave the copying of files to a switch."""

    seconds: float
    keep_copying: bool = False


class Suspect(Call[list[Key]]):
    """Tells an auditor that these keys' verified bodies seem to be gone. The reply has all that it has yet to mend."""

    keys: list[Key]


class Trouble(Struct):
    lane: Lane
    why: str


class Troubles(Call[list[Trouble]]):
    """Asks an auditor why each of its lanes that stands still does so."""


class Start(Call[Operation]):
    id: str
    order: AnyOrder
    who: str
    only_copy: bool = False


class Watch(Call[Operation | None]):
    id: str
    revision: int
    wait_s: float


class Changes(Call[tuple[str, list[Operation], list[Finding]]]):
    cursor: str


class Sync(Call[None]):
    """Returns once the callee's casebook has everything that the other site's had."""


class Digests(Call[list[bytes | None]]):
    """The SHA-256 of each body as the callee's site stores it, or None where it has none."""

    store: Literal["content", "blobs"]
    objects: list[tuple[Key, Version]]


class Sift(Call[tuple[str, int, list[tuple[Key, Version] | str]]]):
    """Lists about `count` objects of the callee's site, behind a cursor. Returns the next cursor, which is empty at the
    end, how many were listed, and those of them that the site's own rows do not claim."""

    store: Literal["content", "blobs"]
    after: str
    count: int


class Examine(Call[tuple[list[Finding], list[Loss]]]):
    """One page of a failover's report. The reply has its lines, and the losses that turn out to be moot."""

    operation: str
    written: list[Intent]
    beneath: list[Intent]
    lost: list[Loss]


class Repair(Call[list[Finding]]):
    """One page of open findings. The reply has those that have ended, for the caller to record."""

    findings: list[Finding]
    with_peer: bool
    give_up: bool
    seen: Version
    """How far the caller knows the journal."""


CALLS: tuple[type[Call[Any]], ...] = (
    *(Peek, Gossip, Promise, Append, Read, Renew, AwaitCleared),
    *(AwaitReaders, ReadHeads, ReadRevisions, Commit),
    *(Intend, Settle, Marks, Distrust, Lose, Confirm, Standing, Reported, Inherit, Seize, Inquire, Yield),
    *(Ping, StandAside, Suspect, Troubles, Start, Watch, Changes, Sync, Digests, Sift, Examine, Repair),
)


@cache
def reply_type(call: type[Call[Any]]) -> Any:
    return get_args(call.__orig_bases__[0])[0]  # type: ignore[attr-defined]
