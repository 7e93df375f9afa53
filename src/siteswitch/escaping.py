"""Keeps other people's text from acting on a terminal or a spreadsheet. Each escape can be undone."""

import json
import re

# Control characters, line separators, the marks that reorder text, and bytes that were not UTF-8.
_ACTIVE = r"\x7f-\x9f\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069\ud800-\udfff"
_INVISIBLE = r"\xa0\xad\u200b\u2060\ufeff"
_IN_NAME = re.compile(rf"[\\\x00-\x1f{_ACTIVE}{_INVISIBLE}]")
_IN_PROSE = re.compile(rf"\r(?!\n)|[\x00-\x08\x0b\x0c\x0e-\x1f{_ACTIVE}]")
_IN_JSON = re.compile(f"[{_ACTIVE}]")
_FORMULA = re.compile(r"['\t\r\n]|[\s\x00]*[=+\-@\uff1d\uff0b\uff0d\uff20]")
_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}"
_VALUE = re.compile(
    rf"true|false|#[a-z/0]+[!?]?|(?=.*\d)(?:[\d\s.,:/%()$€£¥+-]|(?<=[\d ])(?:e|t|[ap]m)|(?<![a-z]){_MONTH})+",
    re.IGNORECASE,
)
"""What a spreadsheet would turn into a number, a date, a truth value or an error."""
_encode = json.JSONEncoder(ensure_ascii=False).encode


def _spell(match: re.Match[str]) -> str:
    return match[0].encode("unicode_escape").decode()


def name(text: str) -> str:
    """One line for a terminal. Different names never look the same because of an escape."""
    return _IN_NAME.sub(_spell, text)


def prose(text: str) -> str:
    """Text for a terminal that keeps its lines and tabs."""
    return _IN_PROSE.sub(_spell, text)


def json_line(value: object) -> str:
    """JSON on one line, in which every script stays readable."""
    return in_json(_encode(value))


def in_json(text: str) -> str:
    """The same escapes, for text that is JSON already."""
    if text.isascii() and "\x7f" not in text:
        return text
    return _IN_JSON.sub(lambda match: f"\\u{ord(match[0]):04x}", text)


def cell(text: str) -> str:
    """A CSV field that no spreadsheet runs or converts. Removing one leading apostrophe gives the text back."""
    return f"'{text}" if _FORMULA.match(text) or _VALUE.fullmatch(text.strip()) else text
