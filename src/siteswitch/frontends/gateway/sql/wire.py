"""The messages of PostgreSQL's protocol, version 3."""

import struct
from collections.abc import Sequence

# What a client sends.
BIND, CLOSE, DESCRIBE, EXECUTE, CALL, FLUSH, PARSE, QUERY, SYNC, TERMINATE, PASSWORD = b"BCDEFHPQSXp"
COPY_DATA, COPY_DONE, COPY_FAIL = b"dcf"
# What a server sends.
COMPLETE, ROW, ERROR, COPY_IN, CANCEL_KEY, NOTICE, AUTHENTICATION, SETTING, COLUMNS = b"CDEGKNRST"
READY = ord("Z")

NAME_BYTES = 63
"""The server tells statements and portals apart by only so much of their names."""
int32_at = struct.Struct("!i").unpack_from


class Fatal(Exception):
    """Ends the connection, and tells the client why."""

    def __init__(self, code: str, text: str) -> None:
        super().__init__(text)
        self.reply = error(code, text, b"FATAL")


class ServerError(Exception):
    """The database's own error, which the client gets as it is."""

    def __init__(self, reply: bytes) -> None:
        super().__init__(fields(reply).get(b"M", b"").decode(errors="replace"))
        self.reply = reply


def message(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("!Bi", kind, len(body) + 4) + body


def query(sql: bytes) -> bytes:
    return message(QUERY, sql + b"\0")


def parse(name: bytes, sql: bytes) -> bytes:
    return message(PARSE, b"%b\0%b\0\0\0" % (name, sql))


def bind(portal: bytes, statement: bytes, values: Sequence[bytes] = (), *, binary_rows: bool = False) -> bytes:
    listed = struct.pack("!hh", 0, len(values)) + b"".join(struct.pack("!i", len(value)) + value for value in values)
    return message(BIND, b"%b\0%b\0%b%b" % (portal, statement, listed, struct.pack("!hh", 1, binary_rows)))


def describe(portal: bytes) -> bytes:
    return message(DESCRIBE, b"P%b\0" % portal)


def execute(portal: bytes) -> bytes:
    return message(EXECUTE, portal + bytes(5))


def close_portal(name: bytes) -> bytes:
    return message(CLOSE, b"P%b\0" % name)


def close_statement(name: bytes) -> bytes:
    return message(CLOSE, b"S%b\0" % name)


def error(code: str, text: str, severity: bytes = b"ERROR") -> bytes:
    """It is in ASCII, which reads the same in every client's encoding."""
    words = f"siteswitch: {text}".replace("\0", "").encode("ascii", "backslashreplace")
    return error_of({b"S": severity, b"V": severity, b"C": code.encode(), b"M": words})


def error_of(parts: dict[bytes, bytes]) -> bytes:
    return message(ERROR, b"".join(b"%b%b\0" % part for part in parts.items()) + b"\0")


def fields(reply: bytes) -> dict[bytes, bytes]:
    """Of an error or a notice."""
    return {field[:1]: field[1:] for field in reply[5:].split(b"\0") if field}


def strings(request: bytes, count: int) -> list[bytes]:
    """Those with which the message begins."""
    *found, _ = request[5:].split(b"\0", count)
    if len(found) < count:
        raise Fatal("08P01", f"A message of type {chr(request[0])} is cut short.")
    return found


def column_types(columns: bytes) -> list[int]:
    types, at = [], 7
    while at < len(columns):
        at = columns.index(0, at) + 19
        types.append(int32_at(columns, at - 12)[0])
    return types


def values(row: bytes) -> list[bytes | None]:
    found: list[bytes | None] = []
    at = 7
    while at < len(row):
        (size,) = int32_at(row, at)
        found.append(None if size < 0 else row[at + 4 : at + 4 + size])
        at += 4 + max(size, 0)
    return found


def in_doubt(code: str, text: str) -> bytes:
    """A session's last words, if its commit may stand. They are fatal, so that no client takes them for a rollback.

    But Go's lib/pq sends a statement again if the severity that is meant for people is FATAL, or if the connection ends
    before a ReadyForQuery. So that one is ERROR, and the session ends only after a ReadyForQuery.
    """
    return error_of(fields(Fatal(code, text).reply) | {b"S": b"ERROR"}) + message(READY, b"I")
