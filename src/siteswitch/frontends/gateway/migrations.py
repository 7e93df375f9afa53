"""Sessions in which an application's migration tool runs at the standby. See adoption/tables/sql/drafts.sql."""

from siteswitch.frontends.gateway.guarded import Guarded
from siteswitch.frontends.gateway.sql.transaction import Transaction
from siteswitch.guard import Unavailable

_MAY_HAVE_DRAFTS = """SELECT WHERE pg_catalog.current_setting('siteswitch.watched', true) = 'on'
                         AND pg_catalog.current_setting('transaction_read_only') = 'off'"""


class Drafting(Guarded):
    """It needs no read check, since the standby serves no tables from its first draft on."""

    drafts = True

    def may_read(self) -> bool:
        return not self._guard.writable()

    async def expect_read(self) -> None:
        if await self._guard.absence.is_writer():
            raise Unavailable("This site is the writer. Here, run migrations through the gateway's usual address.")

    async def await_opening(self) -> None:
        pass

    async def commit(self, transaction: Transaction) -> None:
        if await transaction.fetch(_MAY_HAVE_DRAFTS):
            await transaction.fetch("SELECT FROM siteswitch_tables.hand_over()")  # Deferred triggers may change rows.
            await transaction.fetch("SELECT FROM siteswitch_tables.keep_drafts()")
        if await transaction.fetch("SELECT WHERE to_regproc('siteswitch_tables.note_drafted_tables') IS NOT NULL"):
            await transaction.fetch("SELECT FROM siteswitch_tables.note_drafted_tables()")
        await super().commit(transaction)
