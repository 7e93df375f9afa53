"""What the HTTP API, and through it the commands and the console, may ask of a controller."""

from collections.abc import Collection, Sequence
from typing import Any, Protocol

from siteswitch.operations.conflicts import Sides
from siteswitch.protocol.cases import Finding, FindingState, Lagging, Problem, Status
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.readiness import Process
from siteswitch.protocol.operations import AnyOrder, Operation
from siteswitch.protocol.versions import Version


class Desk(Protocol):
    """Any method but `status`, `start` and `check` raises `StoreError` while this site's database is away."""

    site: str

    async def status(self) -> Status: ...

    async def brief_status(self) -> Status:
        """Only the epoch, the writer, the sites' states and the places that answer."""

    async def start(self, id_: str, order: AnyOrder, who: str, *, only_copy: bool) -> Operation:
        """Begin an operation, at whichever site must run it, and return at once. Repeating an id starts nothing.

        A controller that cannot reach the operation's record cannot know what became of other copies of the order. It
        answers `refused` if the sender vouches that this is the `only_copy` so far, and otherwise `unknown`.
        """

    async def watch(self, id_: str, revision: int, wait_s: float) -> Operation | None:
        """The operation, as soon as it has passed `revision` or ended, or after the wait. None if it is not known."""

    async def has_writers_records(self) -> bool:
        """Whether a quorum confirms that this site writes, or the other site's records have just been copied.

        Otherwise the history, the reports and the conflicts here may lack anything, even a failover.
        """

    async def history(self, limit: int) -> list[Operation]: ...

    async def silent_shards(self) -> list[int]:
        """Those whose findings cannot be read, if some other's can. Reports can be read `without` them."""

    async def missing_links(self, keys: Sequence[Key]) -> dict[Key, list[Key]]:
        """What each of these keys lists, and cannot be served for want of. Empty if the stores do not say in time."""

    async def dead_links(self, keys: Sequence[Key]) -> dict[Key, list[Key]]:
        """What each of these keys lists that was given up, and is gone. Empty if the stores do not say in time."""

    async def report(
        self, operation: str | None, without: Collection[int] = ()
    ) -> tuple[Operation, dict[tuple[str, FindingState], int]] | None:
        """The named operation, or the latest failover or audit, with its lines counted by (finding, state)."""

    async def writes(self, operation: str) -> dict[FindingState, int]:
        """That report's writes, counted by state."""

    async def unsettled(self, without: Collection[int] = ()) -> set[str]:
        """The operations whose reports have open findings or conflicts."""

    async def findings(
        self,
        operation: str | None,
        states: Sequence[FindingState] = (),
        *,
        after: tuple[Key, str] | None = None,
        limit: int = 10_000,
        each: bool = False,
        without: Collection[int] = (),
    ) -> list[Finding]:
        """One page. The conflicts are the findings of all operations whose state is `conflict`.

        With `each`, it has every write's own finding, and not only each key's line."""

    async def conflict(self, key: Key, version: Version | None) -> Sides:
        """Both sides of a conflict.

        Raises `LookupError`, with a message for the operator, if there is no such conflict or `version` is needed to
        choose one.
        """

    async def explain(self, key: Key) -> dict[str, Any]:
        """The key's versions in every store of both sites, and why each site serves it as it does."""

    async def lagging(self) -> Lagging:
        """The writes that this site's stores lack now."""

    async def check(self) -> tuple[list[Problem], list[Process]]:
        """Everything that is wrong at any place, and every node and guard that is running."""
