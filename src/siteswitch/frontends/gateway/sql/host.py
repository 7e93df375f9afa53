"""What a session needs from the process that it runs in."""

from typing import Protocol

from siteswitch.frontends.gateway.sql.transaction import Transaction


class Host(Protocol):
    """A session runs each coroutine here as an errand, except `commit`."""

    database: str
    """The only one that the guard protects."""
    encrypted: bool
    """Whether the client came by TLS."""
    drafts: bool
    """Whether the session may change adopted rows at the standby, as a migration does."""

    async def connect(self) -> None:
        """To the server. Raises `Unavailable`."""

    def note_server(self, server: str) -> None:
        """The one that has answered, as `SERVER_SQL` names it. One address can lead to several."""

    async def cancel(self, packet: bytes) -> None:
        """Pass a client's request on, unless the session that it names is committing."""

    def may_read(self) -> bool:
        """True if `expect_read` need not be asked."""

    async def expect_read(self) -> None:
        """Raises `Unavailable` if this session's server is not to be believed."""

    def is_deposed(self) -> bool:
        """Whether another server is known to have taken over from this session's."""

    def writable(self) -> bool: ...

    async def await_opening(self) -> None:
        """Wait, if this site is about to take the writes."""

    async def announce_sequences(self) -> None:
        """After a routine that may have set one and committed. Raises `Refused`."""

    async def commit(self, transaction: Transaction) -> None:
        """As `Guard.commit`. It runs inside the session, so it may await only the transaction and `outside`."""
