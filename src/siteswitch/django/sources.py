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
_QUOTED = re.compile(
    r"""  (?P<blank>--[^\n\r]*) | /\* | "[^"]*" | \b[eE]'(?:[^'\\]|\\.|'')*+' | '[^']*'
        | (?<![\w$]) (?P<tag>\$(?!\d)\w*\$) .*? (?P=tag)""",
    re.VERBOSE | re.DOTALL,
)
_COMMENT_MARK = re.compile(r"/\*|\*/")
_BEGIN = re.compile(r"\s*(BEGIN|START)\b", re.IGNORECASE)
_RUNS_CODE = re.compile(r"\s*(CALL|DO|EXECUTE|EXPLAIN)\b", re.IGNORECASE)
_QUERY = re.compile(r"[\s(]*(SELECT|VALUES|WITH)\b", re.IGNORECASE)
_CALLED = re.compile(r'(?<![\w$"])(?:([\w$"]++)\s*+\.\s*+)?([\w$"]++)\s*+\(')
_HARMLESS = re.compile(
    r"""  ANY|ARRAY|AS|CAST|EXCEPT|FILTER|ILIKE|INTERSECT|LATERAL|NUMERIC|OVER|ROW|SOME|USING|VALUES|VARCHAR|ZONE
        | GREATEST|LEAST|NULLIF|GEN_RANDOM_UUID|GENERATE_SERIES|UNNEST|VERSION|CURRENT_(DATABASE|SCHEMA|SETTING)
        | DATE_TRUNC|EXTRACT|NOW|STATEMENT_TIMESTAMP|TO_CHAR
        | ABS|A?(COS|SIN|TAN)|ATAN2|CEILING|COT|DEGREES|EXP|FLOOR|LN|LOG|MOD|PI|POWER|RADIANS|RANDOM|ROUND|SIGN|SQRT
        | ASCII|CHR|CONCAT|DIGEST|ENCODE|HOST|LENGTH|[LR]PAD|[LR]?TRIM|MD5|REPEAT|REPLACE|REVERSE|RIGHT|STRPOS|SUBSTRING
        | CUME_DIST|(DENSE_|PERCENT_)?RANK|(ANY|FIRST|LAST|NTH)_VALUE|LAG|LEAD|NTILE|ROW_NUMBER
        | (ARRAY|JSONB|STRING)_AGG|(BIT|BOOL)_(AND|OR)|BIT_XOR|CORR|(COVAR|STDDEV|VAR)_(POP|SAMP)
        | ARRAY_LENGTH|(JSON|JSONB_BUILD)_(ARRAY|OBJECT)|TO_JSONB
        | (PHRASE|PLAIN|WEBSEARCH_)?TO_TSQUERY|TO_TSVECTOR|TS_HEADLINE|TS_RANK(_CD)?|SETWEIGHT|SIMILARITY|UNACCENT
        | (COL|OBJ)_DESCRIPTION|FORMAT_TYPE|TO_REG(CLASS|PROC)|PG_\w+""",
    re.VERBOSE,
)
"""Keywords that a bracket may follow, and PostgreSQL's functions that change no row and no sequence. To lack one costs
only a transaction."""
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


def _bare(sql: str) -> str:
    """With a blank for each comment, and empty quotes for each string and quoted name."""
    parts, at = [], 0
    while found := _QUOTED.search(sql, at):
        depth = int(found[0] == "/*")
        parts += [sql[at : found.start()], " " if depth or found["blank"] else '""']
        at = found.end()
        while depth and (mark := _COMMENT_MARK.search(sql, at)):
            depth, at = depth + (1 if mark[0] == "/*" else -1), mark.end()
    return "".join([*parts, sql[at:]])


def _calls(statement: str) -> bool:
    if not _QUERY.match(statement):
        return bool(_RUNS_CODE.match(statement))
    return not all(
        schema in ("", "PG_CATALOG") and (name in _WORDS or _HARMLESS.fullmatch(name))
        for schema, name in _CALLED.findall(statement.upper())
    )


@functools.lru_cache(maxsize=1000)
def is_call(sql: str) -> bool:
    """It runs code that is not known to be harmless, and begins no transaction of its own."""
    statements = _statements(_bare(sql))
    return any(map(_calls, statements)) and not any(map(_BEGIN.match, statements))


def is_plain(sql: str) -> bool:
    """It calls no function that could write."""
    return bool(_named(sql))


def kinds_read(sql: str, adopted: Collection[str]) -> frozenset[str] | None:
    """None if it may have read anything."""
    kinds = _named(sql)
    # `search_path` may have been set where nobody saw it, so a name that another schema has too is not believed.
    elsewhere = {TABLE + kind.partition(".")[2] for kind in adopted if "." in kind}
    return kinds if kinds and all(kind in adopted and kind not in elsewhere for kind in kinds) else None
