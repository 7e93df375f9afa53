"""The scribe's part in a transaction of adopted tables, after its intent. `protocol/transactions.py` has the rules."""

from siteswitch.protocol.journal import Fate
from siteswitch.protocol.messages.scribes import AwaitEarlier, Conclude, Extend
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal
from siteswitch.scribe.term import Term

_WAIT_S = 2.0
_SEQUEL_S = 5.0
_LOOK_S = 0.1
SEQUELS_AT_WORK = "an application has not finished the work that follows a commit, such as Django's `on_commit`"


class Sequels:
    """Work that follows a commit, such as deleting a deleted row's file. A fence between the two would leave half of a
    save, so a switch first refuses the commits that have such work, and lets that of the others finish."""

    def __init__(self) -> None:
        self.closed = False
        self._until: dict[str, float] = {}
        self._changed = Signal()

    def begin(self, name: str) -> bool:
        if not self.closed:
            self.keep(name)
        return not self.closed

    def keep(self, name: str) -> None:
        self._forget()
        self._until[name] = clock.now() + _SEQUEL_S

    def end(self, name: str) -> None:
        self._until.pop(name, None)
        self._changed.notify()

    def _forget(self) -> None:
        self._until = {name: until for name, until in self._until.items() if until > clock.now()}

    async def wind_down(self, most_s: float) -> bool:
        """False if some are still at work after that long."""
        self.closed, deadline = True, clock.now() + most_s
        self._forget()
        while self._until and clock.now() < deadline:
            await self._changed.until(lambda: not self._until, min(_LOOK_S, deadline - clock.now()))
            self._forget()
        return not self._until


async def carry_on(term: Term, call: Extend | Conclude) -> Version | None:
    """The reply to either call."""
    if call.version not in term.open:
        return 0
    if isinstance(call, Extend):
        term.carry(call.version, call.index, call.sealed, last=call.last)
        return await term.make_all_safe(_WAIT_S) if call.sealed else term.last.version
    term.decide([(call.version, Fate.COMMITTED)])
    if not await term.changed.until(lambda: call.version not in term.open, _WAIT_S):
        return None
    return await term.make_all_safe(_WAIT_S) if call.version > term.order.left_out_through else 0


async def await_earlier(term: Term, call: AwaitEarlier) -> Version | None:
    if call.site != term.state.writer or (call.deletes and term.state.alone):
        return None if call.seen else 0  # A reader will hear from its lease how the writes have moved.
    through, left_out = call.seen or NEWER_THAN_ANY, term.order.left_out_through
    placed = [version for version in term.open if version in term.order and version <= through]
    if not await term.changed.until(lambda: term.state.is_promoted(0) and term.open.keys().isdisjoint(placed), _WAIT_S):
        return None
    deleted = term.last_row_delete
    await (term.make_safe(term.last_transaction, _WAIT_S) if call.seen else term.make_all_safe(_WAIT_S))
    return deleted if term.order.left_out_through == left_out else 0
