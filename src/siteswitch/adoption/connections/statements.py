"""Finds the statements that begin and end transactions, by the rules of PostgreSQL's scanner.

To miss a commit is safe, since the tables' trigger then refuses it. To cut a string where the server would not is
unsafe, since a user's text could become a statement. So whatever is in doubt stays in one piece.
"""

import math
import re
from collections.abc import Iterator
from enum import Enum, auto
from itertools import islice
from typing import NamedTuple

from siteswitch.guard.errors import InvalidRequest


class Verb(Enum):
    OTHER = auto()
    COPY = auto()
    DEALLOCATE = auto()
    """It may drop prepared statements, the gateway's among them."""
    ROUTINE = auto()
    """Outside a block it may commit by itself. It may drop prepared statements too."""
    SIMPLE = auto()
    """It acts otherwise in the extended protocol, as several statements do, or a FETCH from a binary cursor."""
    BEGIN = auto()
    SAVEPOINT = auto()
    """Or RELEASE, or ROLLBACK TO."""
    COMMIT = auto()
    COMMIT_AND_CHAIN = auto()
    ROLLBACK = auto()
    ROLLBACK_AND_CHAIN = auto()


ORDINARY = (Verb.OTHER, Verb.COPY, Verb.DEALLOCATE, Verb.ROUTINE, Verb.SIMPLE)
COMMITS = (Verb.COMMIT, Verb.COMMIT_AND_CHAIN)
ENDINGS = (*COMMITS, Verb.ROLLBACK, Verb.ROLLBACK_AND_CHAIN)
NEED_A_BLOCK = (Verb.SAVEPOINT, Verb.COMMIT_AND_CHAIN, Verb.ROLLBACK_AND_CHAIN)


class Dialect(NamedTuple):
    """The session's settings on which the end of a quoted string depends."""

    encoding: bytes = b"UTF8"
    standard_strings: bool = True


class Part(NamedTuple):
    verb: Verb
    start: int
    end: int


_FIRST_WORDS = {
    word: verb
    for verb, words in {
        Verb.COPY: b"copy",
        Verb.DEALLOCATE: b"deallocate discard",
        Verb.ROUTINE: b"do call",
        Verb.SIMPLE: b"fetch explain",
        Verb.BEGIN: b"begin start",
        Verb.SAVEPOINT: b"savepoint release",
        Verb.COMMIT: b"commit end",
        Verb.ROLLBACK: b"rollback abort",
    }.items()
    for word in words.split()
}
_ASCII_INSIDE_CHARACTERS = (b"SJIS", b"SHIFT_JIS_2004", b"BIG5", b"GBK", b"UHC", b"GB18030", b"JOHAB")

_NAME = rb"[A-Za-z_\x80-\xff][\w$\x80-\xff]*+"
_LINE_COMMENT = rb"--[^\n\r]*+"
_CONTINUED = rb"(?:[ \t\f\v]|%b)*+[\n\r](?:\s|%b)*+" % (_LINE_COMMENT, _LINE_COMMENT)
"""Between two halves of one string. The second is read by the rules of the first."""
_PLAIN, _ESCAPED = (rb"%b(?:%b%b)*+" % (half, _CONTINUED, half) for half in (rb"'[^']*+'", rb"'(?:[^'\\]++|\\.|'')*+'"))
_TOKENS = {
    standard: re.compile(
        rb"""(?:[^;'"$/\-A-Za-z_\x80-\xff]++|[eE]%b|[bBxX]%b|(?![eE]')%b|%b|"[^"]*+"|%b|-|/(?!\*))*+"""
        % (_ESCAPED, _PLAIN, _NAME, _PLAIN if standard else _ESCAPED, _LINE_COMMENT),
        re.DOTALL,
    )
    for standard in (True, False)
}
"""Up to a semicolon, a block comment, a dollar sign or a quote that is never closed."""
_BLANKS = re.compile(rb"(?:[\s;]++|%b)*+" % _LINE_COMMENT)
_WORD = re.compile(_NAME + rb"|.", re.DOTALL)
_FIRST_WORD = re.compile(rb"\s*+(%b)" % _NAME)
_COMMENT_MARK = re.compile(rb"/\*|\*/")
_DOLLAR_QUOTE = re.compile(rb"\$(?:[A-Za-z_\x80-\xff][\w\x80-\xff]*+)?\$")
_TEXT_AFTER_SEMICOLON = re.compile(rb";\s*+[^;]")


def verb_of(statement: bytes) -> Verb:
    """A COMMIT or a ROLLBACK counts only if all of it is well formed."""
    if (first := _FIRST_WORD.match(statement)) and first[1].lower() not in _FIRST_WORDS:
        return Verb.OTHER
    words = _words(statement)
    verb = _FIRST_WORDS.get(next(words, b""), Verb.OTHER)
    if verb not in ENDINGS:
        return verb
    rest = list(islice(words, 5))
    match rest[1:] if rest[:1] in ([b"work"], [b"transaction"]) else rest:
        case [] | [b"and", b"no", b"chain"]:
            return verb
        case [b"and", b"chain"]:
            return Verb.COMMIT_AND_CHAIN if verb is Verb.COMMIT else Verb.ROLLBACK_AND_CHAIN
        case [b"to", *_]:
            return Verb.SAVEPOINT
    return Verb.OTHER


def parts_of(sql: bytes, dialect: Dialect, most: float = math.inf) -> list[Part]:
    """Each statement that controls the transaction, and each run of ordinary statements between those."""
    if not _TEXT_AFTER_SEMICOLON.search(sql) or (dialect.encoding in _ASCII_INSIDE_CHARACTERS and not sql.isascii()):
        return [Part(verb_of(sql), 0, len(sql))]
    parts: list[Part] = []
    start, in_body = 0, False
    for count, end in enumerate(_ends(sql, dialect)):
        if count > most:
            raise InvalidRequest(f"A query may have {most:,} statements. Send them in several.")
        statement = sql[start:end]
        if first := next(_words(statement), b""):
            verb = Verb.OTHER if in_body else verb_of(statement)
            in_body = first != b"end" if in_body else first == b"create" and _opens_body(statement, dialect)
            if verb in ORDINARY and parts and parts[-1].verb in ORDINARY:
                parts[-1] = Part(Verb.SIMPLE, parts[-1].start, end)
            else:
                parts.append(Part(verb, start, end))
        start = end
    return parts or [Part(Verb.OTHER, 0, len(sql))]


def _ends(sql: bytes, dialect: Dialect) -> Iterator[int]:
    at = 0
    while (at := _past(_TOKENS[dialect.standard_strings], sql, at)) < len(sql) and sql[at] not in b"'\"":
        if sql[at] == ord(";"):
            yield (at := at + 1)
        else:
            at = _past_dollar(sql, at) if sql[at] == ord("$") else _past_comment(sql, at) or len(sql)
    yield len(sql)


def _opens_body(statement: bytes, dialect: Dialect) -> bool:
    """Whether it stops inside a routine's BEGIN ATOMIC, whose END is no commit."""
    if b"atomic" not in statement.lower() or not {b"function", b"procedure"} & {*islice(_words(statement), 4)}:
        return False
    words, depth = [*_words(statement, dialect), b""], 0
    for index, word in enumerate(words):
        depth += (word == b"(") - (word == b")")
        if not depth and word == b"begin" and words[index + 1] == b"atomic":
            return words[index + 2] != b"end"
    return False


def _words(sql: bytes, dialect: Dialect | None = None) -> Iterator[bytes]:
    """In lower case, with each sign as a word. Given a dialect, it takes whatever is quoted for one word too."""
    word, at = _WORD, 0
    if dialect:
        string = _PLAIN if dialect.standard_strings else _ESCAPED
        word = re.compile(rb'[eE]%b|%b|"[^"]*+"|%b' % (_ESCAPED, string, _WORD.pattern), re.DOTALL)
    while (start := _past(_BLANKS, sql, at)) < len(sql):
        if not (sql.startswith(b"/*", start) and (at := _past_comment(sql, start))):
            at = _past_dollar(sql, start) if sql[start] == ord("$") else _past(word, sql, start)
            yield sql[start:at].lower()


def _past(pattern: re.Pattern[bytes], sql: bytes, at: int) -> int:
    found = pattern.match(sql, at)
    assert found
    return found.end()


def _past_comment(sql: bytes, at: int) -> int:
    """0 if it is never closed."""
    depth = 0
    for mark in _COMMENT_MARK.finditer(sql, at):
        depth += 1 if mark[0] == b"/*" else -1
        if not depth:
            return mark.end()
    return 0


def _past_dollar(sql: bytes, at: int) -> int:
    if not (quote := _DOLLAR_QUOTE.match(sql, at)):
        return at + 1
    closing = sql.find(quote[0], quote.end())
    return len(sql) if closing < 0 else closing + len(quote[0])
