"""Which adopted tables a query can have read.

A view, a function or a table that is not adopted may hide any other. So only a query in which every word is known is
believed: the kind that Django's own compiler writes.
"""

import functools
import re
from collections.abc import Collection

from siteswitch.protocol.transactions import TABLE

_TOKEN = re.compile(
    r"""  AS\s+"[^"]*" | %s | \d+ | '[^'\\]*' | [\s(),*=<>+-]
        | [A-Z]\d+\b (?:\."[^"]*")?                            # An alias that Django made up, and its column
        | "(?P<table>[^"]*)" (?:\."[^"]*")? (?!\s*[.(])
        | (?P<other>\w+|.)""",
    re.VERBOSE,
)
_CONTROL = re.compile(r"\s*(SAVEPOINT|RELEASE|ROLLBACK|SET)\b", re.IGNORECASE)
_WRITE = re.compile(r"(?:\s|--[^\n]*|/\*.*?\*/)*+(INSERT|UPDATE|DELETE|MERGE|WITH)\b", re.IGNORECASE | re.DOTALL)
_CALL = re.compile(r'\s*(?:CALL|SELECT(?:\s+\*\s+FROM)?)\s+(?!pg_)[\w."]+\s*\((?!.* FROM ")', re.IGNORECASE | re.DOTALL)
_BLOCK = re.compile(r"\s*DO\b", re.IGNORECASE)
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
    """Each of its statements only steers the transaction or the session."""
    return all(_CONTROL.match(statement) for statement in _statements(sql))


def is_write(sql: str) -> bool:
    """One of its statements is. Those between dollar signs may be a procedure's, which no transaction can hold."""
    return bool(_WRITE.match(sql)) or ("$" not in sql and any(map(_WRITE.match, _statements(sql))))


def is_call(sql: str) -> bool:
    """It calls a function or a procedure, or runs a block of code, and is no query of the ORM's."""
    return bool(_CALL.match(sql) or _BLOCK.match(sql))


def is_plain(sql: str) -> bool:
    """It calls no function that could write."""
    return bool(_named(sql))


def kinds_read(sql: str, adopted: Collection[str]) -> frozenset[str] | None:
    """None if it may have read anything."""
    kinds = _named(sql)
    # `search_path` may have been set where nobody saw it, so a name that another schema has too is not believed.
    elsewhere = {TABLE + kind.partition(".")[2] for kind in adopted if "." in kind}
    return kinds if kinds and all(kind in adopted and kind not in elsewhere for kind in kinds) else None
