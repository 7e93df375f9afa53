"""Finds every mistake in a configuration's shape, and names each by its full key.

msgspec stops at the first mistake and hides the names of tables, so a file that it refuses is walked again here.
"""

import difflib
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator
from types import NoneType, UnionType
from typing import Any, Literal, get_args, get_origin

import msgspec

Convert = Callable[[Any, Any], Any]


class ConfigError(Exception):
    """The configuration cannot be used. The message names the key and the fix."""


def suggest(given: object, choices: Iterable[str]) -> str:
    names = list(choices)
    close = difflib.get_close_matches(str(given).lower(), names, n=1)
    return f"Did you mean `{close[0]}`?" if close else f"Use one of: {', '.join(names)}."


def lookalike(text: str, error: ValueError) -> str:
    """Text pasted from a web page may have curly quotes or odd spaces, which an editor shows as the usual ones."""
    if at := re.search(r"line (\d+), column (\d+)", str(error)):
        found = text.split("\n")[int(at[1]) - 1][int(at[2]) - 1 :][:1]
        if not found.isascii():
            return f" That is a {unicodedata.name(found, 'control character').lower()}. Type it again."
    return ""


def mistakes(value: Any, expected: Any, convert: Convert, key: str = "") -> list[str]:
    try:
        convert(value, expected)
    except msgspec.ValidationError as error:
        if get_origin(expected) is UnionType or NoneType in get_args(expected):
            expected = get_args(expected)[0]
        return list(_within(value, expected, convert, key)) or [_worded(value, expected, key, error)]
    return []


def _within(value: Any, expected: Any, convert: Convert, key: str) -> Iterator[str]:
    prefix = f"{key}." if key else ""
    if isinstance(value, list) and get_origin(expected) is list:
        for index, item in enumerate(value):
            yield from mistakes(item, get_args(expected)[0], convert, f"{key}[{index}]")
    elif isinstance(value, dict) and get_origin(expected) is dict:
        for name, item in value.items():
            yield from mistakes(item, get_args(expected)[1], convert, prefix + name)
    elif isinstance(value, dict) and hasattr(expected, "__struct_fields__"):
        fields = {field.name: field for field in msgspec.structs.fields(expected)}
        for name, item in value.items():
            if name in fields:
                yield from mistakes(item, fields[name].type, convert, prefix + name)
            else:
                yield f"`{prefix}{name}` is not a setting. {suggest(name, fields)}"
        for name, field in fields.items():
            if field.required and name not in value:
                yield f"`{prefix}{name}` is missing. Add it."


def _worded(value: Any, expected: Any, key: str, error: msgspec.ValidationError) -> str:
    """Only a value from a fixed choice is quoted, since any other could be a secret."""
    if get_origin(expected) is Literal:
        if value in [str(choice) for choice in get_args(expected)]:
            return f"`{key}` is a number. Write it without quotes."
        return f"`{key}` cannot be {value!r}. {suggest(value, map(str, get_args(expected)))}"
    if hint := next((meta.description for meta in getattr(expected, "__metadata__", ()) if meta.description), None):
        return f"`{key}` must be {hint}."
    if get_origin(expected) is list:
        return f"`{key}` must be a list. Write it in [brackets], or as [[{key}]] if it holds tables."
    message = str(error).replace("`object`", "a table").replace("`str`", "text in quotes")
    message = message.replace("`int`", "a whole number")
    return f"`{key}`: {message}." if key else f"{message}."
