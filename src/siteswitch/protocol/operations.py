"""What operators can order, and the record of an operation that carries an order out."""

from collections.abc import Callable, Iterable
from typing import Annotated, Generic, Literal, TypeVar

from msgspec import UNSET, Meta, Struct, UnsetType, field

from siteswitch.protocol.arming import LEAST_AFTER_S
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version, pack

Outcome = Literal["done", "refused", "aborted", "needs_attention", "unknown"]
MAX_WAIT_S = 86_400
"""The longest time that an order may allow for anything."""
MAX_LOSS = 10**12
NOT_UPGRADED = "The site's auditors have yet to upgrade its database."
"""The reason of a refusal begins with this if the order was not taken, and only needs to be given again later."""


class Order(Struct, frozen=True, tag_field="type", tag=str.lower, kw_only=True, forbid_unknown_fields=True):
    """What an operator asked for."""

    why: str = ""
    dry_run: bool = False


class Switch(Order, frozen=True):
    to: str
    max_pause_s: float = 60
    drain_timeout_s: float = 300
    expect_epoch: int | None = None
    accept_untried: bool = False


class Rehearse(Order, frozen=True):
    """All of a switch but the fence."""

    to: str
    max_pause_s: float = 60
    drain_timeout_s: float = 300
    accept_untried: bool = False


class Failover(Order, frozen=True):
    to: str
    confirm_down: tuple[str, ...] = ()
    expect_epoch: int | None = None
    accept_missed_deletes: bool = False
    accept_backup: bool = False
    """The journal is gone. Whatever was written or deleted since the site's backup is given up."""
    no_repair: bool = False
    """Every finding stays open until a `reconcile` or a `rejoin`."""


class Arm(Order, frozen=True):
    to: str
    after_s: float = LEAST_AFTER_S
    lose_at_most: int = 0
    """Writes that may have been acknowledged."""
    accept_unprotected: bool = False
    accept_untried: bool | UnsetType = UNSET
    """Release 0.7.0 cannot read an order that has it."""


class Disarm(Order, frozen=True):
    pass


class Rejoin(Order, frozen=True):
    site: str


class Reconcile(Order, frozen=True):
    give_up_on: str | None = None
    expect_epoch: int | None = None
    expect_silent: bool = False
    """The operator decided to give that site up while it did not answer."""


class Resolve(Order, frozen=True):
    key: Key
    keep: Literal["current", "stranded"]
    version: Version | None = None
    expect_version: Version | UnsetType = UNSET
    """The key's current version, as the operator saw it. A key that has no row here is at 0."""


class Audit(Order, frozen=True):
    keys_per_s: float = 20_000


class Abort(Order, frozen=True):
    """Ends a switch that is still draining."""


class Adopt(Order, frozen=True):
    """It runs in the command's own process, and no controller takes it."""

    observe: bool = False
    overwrite_standby: bool = False
    add_keys: bool = False
    remove: bool = False
    names: tuple[str, ...] = ()


class PlaceAdd(Order, frozen=True, tag="place-add"):
    place: str
    mbit: Annotated[float, Meta(ge=0, le=10**6)] = 0


class PlaceReplace(Order, frozen=True, tag="place-replace"):
    place: str
    by: str


class PlaceRemove(Order, frozen=True, tag="place-remove"):
    place: str


class Rekey(Order, frozen=True):
    """Replaces the sealing keys."""


class Upgrade(Order, frozen=True):
    """Raises the journal's level to that of the release that every process runs."""


AnyPlace = PlaceAdd | PlaceReplace | PlaceRemove
AnyOrder = (
    Switch
    | Rehearse
    | Failover
    | Arm
    | Disarm
    | Rejoin
    | Reconcile
    | Resolve
    | Audit
    | Abort
    | Adopt
    | AnyPlace
    | Rekey
    | Upgrade
)
CHECK, DRAIN, FENCE, DRAIN_THE_REST, OPEN = "check", "drain", "fence", "drain the rest", "open the new epoch"
HOLD = "hold requests"
COUNT, CONSENTED, HOOKS = "count the loss", "go ahead within the consent", "run the `before` hooks"
"""The steps that another process acts on."""
TURN, STOP_JOBS = "wait for an earlier operation", "stop the jobs"
PRELUDE = CHECK, TURN, STOP_JOBS
"""The steps that leave nothing to undo."""
TRY, BODIES, RETURN = "write through a guard", "copy the last bodies", "switch back"
SAVE, REPAIR = "save the stranded writes", "repair"


class Step(Struct):
    name: str
    seconds: float = 0
    done: int = 0
    total: int | None = None
    waiting_for: str = ""
    """What holds it up now, if that is known."""
    advanced_at: float = 0
    """How many of its seconds had passed when `done` last changed."""


Moment = Literal["before", "pause", "resume", "after", "abort"]


class HookResult(Struct):
    name: str
    when: Moment
    succeeded: bool | None = None
    """None while it runs."""
    seconds: float = 0
    detail: str = ""
    writer: str | UnsetType | None = UNSET
    """The one that it was told of. Releases up to 0.7.0 did not record that."""

    def is_owed(self, writer: str | None) -> bool:
        """A hook that follows a move acts on the writer, so it has not done its work until it was told the true one."""
        if self.when not in ("after", "abort") or self.writer is UNSET:
            return False
        return self.writer is None or writer not in (None, self.writer)


T = TypeVar("T")


class _Note(Generic[T]):
    """One entry of `Operation.resume`, under the name and in the text that every release has stored. None if absent."""

    def __init__(self, name: str, parse: Callable[[str], T]) -> None:
        self._name, self._parse = name, parse

    def __get__(self, operation: "Operation", _: object = None) -> T | None:
        text = operation.resume.get(self._name) if operation else None
        return None if text is None else self._parse(text)

    def __set__(self, operation: "Operation", value: T | None) -> None:
        if value is None:
            operation.resume.pop(self._name, None)
        else:
            operation.resume[self._name] = str(value)


class Operation(Struct):
    id: str
    """Chosen by the caller, so that asking twice starts it once."""
    order: AnyOrder
    who: str
    started: float
    """Unix time, for display."""
    controller: str = ""
    revision: int = 0
    steps: list[Step] = field(default_factory=list)
    outcome: Outcome | None = None
    """None while it runs."""
    reason: str = ""
    """What happened, the state now and the next step."""
    seconds: float = 0
    epoch: int | None = None
    writer: str | None = None
    write_pause_seconds: float | None = None
    """For a switch, how long neither site took new writes. In a dry run, the prediction."""
    writes_open_seconds: float | None = None
    """For a failover, the time from the order to open writes."""
    complete: bool | None = None
    stores_verified: bool | None = None
    """For a failover or an audit, whether the stores have since been compared with the rows, to the end."""
    counts: dict[str, int] = field(default_factory=dict)
    """By finding for a failover or an audit, by state for a repair. In a dry run, the prediction."""
    resume: dict[str, str] = field(default_factory=dict)
    """For the controller that takes it over. It is read and written only through the names below."""
    hooks: list[HookResult] = field(default_factory=list)
    unprotected_tables: list[str] = field(default_factory=list)
    """Those that nothing copied when it was ordered. Its report lists none of their rows."""
    site_silent: bool | UnsetType = UNSET
    """For a give-up's dry run, whether that site was silent. The order that follows gives it as `expect_silent`."""

    ordered_at = _Note("position", int)
    tended_s = _Note("tended", float)
    """When its first controller last saved it, by the journal's clock."""
    home = _Note("home", str)
    """The site that had to run it, if this copy was refused for not reaching that site."""
    part_of = _Note("part_of", str)
    """For a way back, the switch that it undoes."""
    checked_after = _Note("after", str)
    checked_in = _Note("epoch", int)
    """For a move, the operation after which and the epoch in which it was checked."""
    held_s = _Note("held", float)
    """For a switch, how long it had held some writes back before its pause began."""
    may_owe = _Note("may owe", bool)
    """For a switch, that it may open writes before every body is in its store."""
    returns_left = _Note("returns", int)
    """For a switch that had to go back and found no controller to do it, how often that may still be ordered."""
    trial_failure = _Note("failure", str)
    report = _Note("report", str)
    """Its own id, once it has a report."""
    same_as = _Note("same_as", str)
    """The failover whose report this one only gives again."""
    doubt = _Note("doubt", str)
    """What its report cannot know."""
    late = _Note("late", bool)
    """The failover has answered without its whole report."""
    rolled_back = _Note("rolled back", int)
    """When the site's databases had last gone backwards, as the comparison of its stores began."""
    stuck = _Note("stuck", str)
    """For an audit, what kept the other site from catching up."""
    switches = _Note("switches", str)
    """The ids of those that an abort is to end, with spaces between."""
    answered = _Note("answered", str)
    """The site that a `reconcile` did not give up, because it answered."""
    comes_after = _Note("comes after", str)
    """The ids of the switches that a switch waits for, as a JSON array."""
    armed_by = _Note("armed by", str)
    """For a failover that no operator has ordered, the `arm` that has."""
    needs = _Note("needs", str)
    """For an `arm`, the ways in that the standby must have when it fires, as JSON."""
    owes_before = _Note("owes before", bool)
    """For an armed failover, that its `before` hooks have yet to end. Its first write waits for them."""
    repairs_at_once = _Note("repair", bool)
    """A failover that a release up to 0.5.0 made does not, nor does one whose record was lost."""

    @property
    def cursors(self) -> dict[str, str]:
        """Where its walks have got to. Their names begin with `scrub`."""
        return self.resume

    def forget_cursors(self) -> None:
        self.resume = {name: text for name, text in self.resume.items() if not name.startswith("scrub ")}

    @property
    def position(self) -> Version:
        """Where the journal stood when it was ordered, or what a failover opened. Release 0.4.0 kept only an epoch."""
        return pack(self.epoch or 0, 0) if self.ordered_at is None else self.ordered_at

    def move_to(self, position: Version) -> None:
        self.ordered_at = position

    @property
    def rank(self) -> tuple[Version, float, str]:
        """Operations are ordered by this. No two machines need agree on the time, so that only breaks a tie."""
        return self.position, self.started, self.id

    @property
    def routine(self) -> bool:
        """It has ended and has no report, so only the history shows it."""
        return self.outcome is not None and self.report is None

    @property
    def unchecked(self) -> set[int]:
        """The shards whose part of a failover's report is still missing."""
        return set(map(int, self.resume.get("unchecked", "").split()))

    def leave_unchecked(self, shards: Iterable[int]) -> None:
        self.resume["unchecked"] = " ".join(map(str, sorted(shards)))

    @property
    def unverified(self) -> list[int]:
        """The shards that a failover's comparison of the stores has yet to finish. Only a report's copy has them."""
        return list(map(int, self.resume.get("unverified", "").split()))

    def name_unverified(self, shards: Iterable[int]) -> None:
        self.resume = self.resume | {"unverified": " ".join(map(str, sorted(shards)))}  # Copies share the old one.

    def has_step(self, name: str) -> bool:
        return any(step.name == name for step in self.steps)

    @property
    def begun(self) -> bool:
        return any(step.name not in PRELUDE for step in self.steps)
