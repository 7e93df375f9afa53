"""The scribe's part in a transaction of adopted tables, after its intent. `protocol/transactions.py` has the rules."""

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.messages.scribes import Conclude, Extend
from siteswitch.protocol.transactions import LEFT_OUT, rows_of
from siteswitch.protocol.versions import Version
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_WAIT_S = 2.0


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


async def list_left_out(site: Site, transactions: list[Intent]) -> None:
    """With no failover to report them."""
    rows = (row for intent in transactions for row in rows_of(intent))
    await site.stores.casebook.record(
        [Finding(DAMAGE, row.key, row.version, "maybe_lost", ("rows",), "removed", LEFT_OUT) for row in rows]
    )
