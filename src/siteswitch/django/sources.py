"""Which adopted tables a query can have read.

A view, a function or a table that is not adopted may hide any other. So only a query in which every word is known is
believed: the kind that Django's own compiler writes.
"""

import functools
import re
from collections.abc import Collection
from typing import Any

from siteswitch.protocol.transactions import TABLE

_TOKEN = re.compile(
    r"""  AS\s+"[^"]*" | %s | \d+ | '[^'\\]*' | [\s(),*=<>+-]
        | [A-Z]\d+\b (?:\."[^"]*")?                            # An alias that Django made up, and its column
        | "(?P<table>[^"]*)" (?:\."[^"]*")? (?!\s*[.(])
        | (?P<other>\w+|.)""",
    re.VERBOSE,
)
_CONTROL = re.compile(r"\s*(BEGIN|START|SAVEPOINT|RELEASE|ROLLBACK|SET|RESET|SHOW|LOCK)\b", re.IGNORECASE)
_WORDS = frozenset(
    [
        "SELECT",
        "DISTINCT",
        "FROM",
        "WHERE",
        "INNER",
        "LEFT",
        "OUTER",
        "JOIN",
        "ON",
        "AND",
        "OR",
        "NOT",
        "IN",
        "IS",
        "NULL",
        "TRUE",
        "FALSE",
        "LIKE",
        "BETWEEN",
        "EXISTS",
        "CASE",
        "WHEN",
        "THEN",
        "ELSE",
        "END",
        "GROUP",
        "HAVING",
        "ORDER",
        "BY",
        "ASC",
        "DESC",
        "NULLS",
        "FIRST",
        "LAST",
        "LIMIT",
        "OFFSET",
        "UNION",
        "ALL",
        "FOR",
        "COUNT",
        "SUM",
        "MIN",
        "MAX",
        "AVG",
        "COALESCE",
        "UPPER",
        "LOWER",
        "UPDATE",
    ]
)


@functools.lru_cache(maxsize=1000)
def _named(sql: str) -> frozenset[str]:
    tokens = [match.group("table", "other") for match in _TOKEN.finditer(sql.replace("::text", ""))]
    if any(other and other not in _WORDS for _, other in tokens):
        return frozenset()
    return frozenset(TABLE + table for table, _ in tokens if table is not None)


def _statements(sql: str) -> list[str]:
    """Every statement begins one of these. So does what follows a semicolon in a string or a comment."""
    return [part for part in sql.split(";") if part.strip()]


def is_control(sql: str) -> bool:
    """Each of its statements only steers the transaction or the session, and takes no snapshot."""
    return all(_CONTROL.match(statement) for statement in _statements(sql))


def text_of(sql: Any, connection: Any) -> str:
    """Of whatever psycopg takes for a query."""
    if isinstance(sql, bytes):
        return sql.decode(connection.info.encoding, "surrogateescape")
    return sql if isinstance(sql, str) else str(sql.as_string(connection))


def is_plain(sql: str) -> bool:
    """It calls no function that could write."""
    return bool(_named(sql))


def kinds_read(sql: str, adopted: Collection[str]) -> frozenset[str] | None:
    """None if it may have read anything."""
    kinds = _named(sql)
    # `search_path` may have been set where nobody saw it, so a name that another schema has too is not believed.
    elsewhere = {TABLE + kind.partition(".")[2] for kind in adopted if "." in kind}
    return kinds if kinds and all(kind in adopted and kind not in elsewhere for kind in kinds) else None
