"""What the server owes, and whose each reply is: the client's or the gateway's own.

The server answers in order, and after an error in the extended protocol it skips every request up to the next Sync.
Nothing is ever sent behind a Sync, a Query or a function call until that has been answered.
"""

import re
from collections import deque
from collections.abc import Callable
from enum import Enum, auto

from siteswitch.adoption.connections.statements import Dialect
from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.inbox import PIECE_BYTES


class Client(Enum):
    """How the client gets a request's replies. It never gets the server's ReadyForQuery, only the session's."""

    AS_THEY_ARE = auto()
    AS_SIMPLE = auto()
    """Those that a simple query has. The last CommandComplete is kept back, since it would tell of a commit."""


Sink = Client | list[bytes]

_LAST_REPLIES = {
    wire.PARSE: b"1",
    wire.BIND: b"2",
    wire.CLOSE: b"3",
    wire.DESCRIBE: b"Tn",
    wire.EXECUTE: b"CIs",
    wire.SYNC: b"Z",
    wire.QUERY: b"Z",
    wire.CALL: b"Z",
}
_FLUSH = wire.message(wire.FLUSH)
_STEERS = re.compile(
    rb"BEGIN|START|SAVEPOINT|RELEASE|ROLLBACK|COMMIT|SET|RESET|SHOW|DISCARD|DEALLOCATE|LISTEN|UNLISTEN|NOTIFY"
)
"""Such a statement has locked nothing. A query of the gateway's after it would take the snapshot too early."""
_SUCCESSES = b"Cs"
"""CommandComplete and PortalSuspended."""
_CUT_SHORT = wire.in_doubt("08007", "The session ended after a commit, and before its answer was complete.")


def _end_of_rows(data: bytes, at: int) -> int:
    """Of the whole ones that begin there."""
    length, size_at = len(data), wire.int32_at
    while at + 5 <= length and data[at] == wire.ROW and at + 5 <= (end := at + 1 + size_at(data, at + 1)[0]) <= length:
        at = end
    return at


class Backend:
    def __init__(self) -> None:
        self.to_server: list[bytes] = []
        self.to_client: list[bytes] = []
        self.due: deque[tuple[bytes, Sink, Callable[[], None] | None]] = deque()
        """For each request: the replies that end it, where they go, and what to do if it fails or is skipped."""
        self.greeting: deque[bytes] = deque()
        """Every reply up to the first ReadyForQuery."""
        self.settings: dict[bytes, bytes] = {}
        self.dialect = Dialect()
        self.in_block = self.aborted = self.skipping = self.copying = False
        self.tag = b""
        """Of the last CommandComplete. A portal that is suspended counts as a FETCH."""
        self.has_queried = False
        """The client has run a query since its locks were last looked at."""
        self.has_declared = False
        """The open transaction may have declared a cursor."""
        self.failed = False
        """There has been an error since the client was last told that the session is ready."""
        self.farewell = b""
        """The error with which the server has ended the connection."""
        self.completion = b""
        """The CommandComplete that is kept back."""
        self.committed = False
        """The guard has committed since the client was last told that the session is ready."""
        self.offset = 0
        """The characters of the client's query that come before the part which is running."""
        self._greeted = False
        self._held: list[bytes] = []
        self._held_bytes = 0
        self._partial = bytearray()
        self._wanted = self._streaming = 0

    def send(self, sink: Sink, *requests: bytes, undo: Callable[[], None] | None = None) -> None:
        self.to_server += requests
        for request in requests:
            if not self.skipping or request[0] == wire.SYNC:
                self.due.append((_LAST_REPLIES[request[0]], sink, undo))
            elif undo:
                undo()

    def flush(self) -> None:
        """Have the server send what is due."""
        if self.due and self.due[-1][0] != b"Z":
            self.to_server.append(_FLUSH)

    def tell(self, reply: bytes) -> None:
        """Like the server, the gateway gathers replies until the client needs them, or they are many.

        A statement's success outlasts the notices of its commit here, so that it can still be retracted.
        """
        if reply[0] in _SUCCESSES and self._held_bytes > PIECE_BYTES // 2:
            self.release()
        self._held.append(reply)
        self._held_bytes += len(reply)
        if self._held_bytes > PIECE_BYTES and reply[0] != wire.NOTICE:
            self.release()

    def retract(self) -> None:
        """Makes the last statement the one that fails, since some drivers take its success for that of its commit.

        A Close that followed it then passes for skipped, which is harmless. Any other request has had an effect.
        """
        if self.completion:
            self.completion = b""
            return
        for at in reversed(range(len(self._held))):
            if self._held[at][0] in _SUCCESSES:
                self._held[at:] = [reply for reply in self._held[at:] if reply[0] in b"ASN"]
                return
            if self._held[at][0] not in b"ASN3":
                return

    def release(self) -> None:
        self.to_client.append(b"".join(self._held))
        self._held, self._held_bytes = [], 0

    def complete(self) -> None:
        if self.completion:
            self.tell(self.completion)
            self.completion = b""

    def tell_ready(self) -> None:
        self.failed, self.committed, self.offset = False, False, 0
        self._held.append(b"Z\0\0\0\5E" if self.aborted else b"Z\0\0\0\5T" if self.in_block else b"Z\0\0\0\5I")
        self.release()

    def end(self, reply: bytes) -> None:
        """What is held is dropped: it may tell of a statement whose transaction will never commit.

        Drivers raise any error that precedes ReadyForQuery, so after a commit none may read as a rollback.
        """
        if reply and not self._streaming:
            self.to_client.append(_CUT_SHORT if self.committed else reply)

    def receive(self, data: bytes) -> None:
        if self._streaming:
            piece = data[: self._streaming]
            self.to_client.append(piece)
            data, self._streaming = data[len(piece) :], self._streaming - len(piece)
        elif self._partial:
            self._partial += data
            if len(self._partial) < self._wanted:
                return None
            data, self._partial = bytes(self._partial), bytearray()
        at, length = 0, len(data)
        while at < length:
            size = 1 + wire.int32_at(data, at + 1)[0] if length - at >= 5 else 5
            if size < 5:
                raise ConnectionError("The server does not speak PostgreSQL's protocol.")
            if at + size > length:
                return self._begin(data[at:], size)
            end = at + size
            if data[at] == wire.ROW and self.due and isinstance(self.due[0][1], Client):
                end = _end_of_rows(data, end)  # They go where the first does, so they pass as one reply.
            self._route(data[at:end])
            at = end
        return None

    def _begin(self, piece: bytes, size: int) -> None:
        if size > PIECE_BYTES and piece[0] in b"Dd" and self.due and isinstance(self.due[0][1], Client):
            self._route(piece)
            self.release()
            self._streaming = size - len(piece)
        else:
            self._partial, self._wanted = bytearray(piece), size

    def _route(self, reply: bytes) -> None:
        kind = reply[0]
        if kind in b"ASNE" or not self.due:
            return self._route_unasked(reply)
        last, sink, _ = self.due[0]
        if kind in last:
            self.due.popleft()
        if kind == wire.READY:
            self.in_block, self.aborted, self.skipping = reply[5:] != b"I", reply[5:] == b"E", False
            return None
        if kind == wire.COMPLETE:
            self.tag, self.aborted = reply[5:-1], False
            self.has_declared |= self.tag == b"DECLARE CURSOR"
            self.in_block |= self.tag in (b"BEGIN", b"START TRANSACTION")
        elif kind in _SUCCESSES:
            self.tag = b"FETCH"
        if kind in b"CsV" and isinstance(sink, Client):
            self.has_queried |= kind == ord("V") or not _STEERS.match(self.tag)
        if isinstance(sink, list):
            sink.append(reply)
        elif sink is Client.AS_THEY_ARE:
            self.tell(reply)
        elif kind not in b"123n":
            self.complete()
            if kind == wire.COMPLETE:
                self.completion = reply
            else:
                self.tell(reply)
        if kind == wire.COPY_IN:
            self.copying = True
            self.release()
        return None

    def _route_unasked(self, reply: bytes) -> None:
        kind, sink = reply[0], self.due[0][1] if self.due else None
        if kind == wire.SETTING:
            name, value = wire.strings(reply, 2)
            self.settings[name] = value
            standard = self.settings.get(b"standard_conforming_strings") == b"on"
            self.dialect = Dialect(self.settings.get(b"client_encoding", b""), standard)
        if not self._greeted:
            self.greeting.append(reply)
            self._greeted = kind == wire.READY
        elif kind == wire.ERROR:
            if sink is None or wire.fields(reply).get(b"V") != b"ERROR":
                self.farewell = reply
            else:
                self._fail(reply, sink)
        elif kind == wire.NOTICE and isinstance(sink, list):
            sink.append(reply)
        else:
            if kind == wire.NOTICE:
                self.complete()
            self.tell(reply)
            if kind == wire.NOTICE or not (self.due or self._held[:-1]):
                self.release()

    def _fail(self, reply: bytes, sink: Sink) -> None:
        self.failed, self.aborted, self.copying = True, True, False
        parts = wire.fields(reply)
        if isinstance(sink, list):
            sink.append(reply)
        else:
            if self.offset and b"P" in parts:
                reply = wire.error_of(parts | {b"P": b"%d" % (int(parts[b"P"]) + self.offset)})
            self.complete()
            self.tell(reply)
            self.release()
        skipped = []
        while self.due and self.due[0][0] != b"Z":
            skipped.append(self.due.popleft()[2])
            self.skipping = True
        for undo in filter(None, reversed(skipped)):
            undo()
