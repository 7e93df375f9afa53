"""S3's XML, and its errors."""

import re
from collections.abc import Mapping
from typing import NoReturn
from xml.etree import ElementTree

from aiohttp import web

from siteswitch.frontends.http.problems import Problem
from siteswitch.guard import ConditionFailed, GuardError, InvalidRequest, NotFound, OutcomeUnknown

Fields = Mapping[str, object]
"""An element's children. A list repeats its element, and None leaves it out."""

DECLARATION = b'<?xml version="1.0" encoding="UTF-8"?>\n'
_NAMESPACE = ' xmlns="http://s3.amazonaws.com/doc/2006-03-01/"'
_SPECIAL = re.compile(r"[&<>\x00-\x1f\x85\u2028]")
"""ElementTree would write a carriage return as it is, and a client would then read another name."""
_GUARD_ERRORS: dict[type[GuardError], tuple[int, str]] = {
    InvalidRequest: (400, "InvalidArgument"),
    NotFound: (404, "NoSuchKey"),
    ConditionFailed: (412, "PreconditionFailed"),
    OutcomeUnknown: (504, "InternalError"),
    GuardError: (503, "ServiceUnavailable"),
}
_PROBLEMS = {400: (400, "IncompleteBody"), 408: (400, "RequestTimeout"), 413: (400, "EntityTooLarge")}


class Error(Exception):
    def __init__(self, status: int, code: str, message: str, headers: Mapping[str, str] | None = None) -> None:
        super().__init__(message)
        self.status, self.code, self.headers = status, code, headers or {}

    @classmethod
    def of(cls, error: "Error | GuardError | Problem") -> "Error":
        if isinstance(error, Problem):
            return cls(*_PROBLEMS.get(error.status, _GUARD_ERRORS[GuardError]), str(error))
        if isinstance(error, GuardError):
            return cls(*next(end for kind, end in _GUARD_ERRORS.items() if isinstance(error, kind)), str(error))
        return error

    @property
    def fields(self) -> dict[str, object]:
        return {"Code": self.code, "Message": str(self)}

    def response(self) -> web.Response:
        response = web.Response() if self.status == 304 else respond("Error", self.fields)
        response.set_status(self.status)
        response.headers.update(self.headers)
        return response


FAILURES = (Error, GuardError, Problem)


def unsupported(what: str) -> Error:
    return Error(501, "NotImplemented", f"The gateway does not support {what}. Nothing was changed.")


def number(text: str, what: str, within: range) -> int:
    if not (re.fullmatch("[0-9]{1,18}", text) and int(text) in within):
        raise Error(400, "InvalidArgument", f"{what} must be a number from {within[0]} to {within[-1]}.")
    return int(text)


def render(name: str, value: object) -> bytes:
    return _element(name, value, "" if name == "Error" else _NAMESPACE).encode(errors="replace")


def respond(name: str, value: object) -> web.Response:
    return web.Response(body=DECLARATION + render(name, value), content_type="application/xml")


def _element(name: str, value: object, attributes: str = "") -> str:
    if value is None or isinstance(value, list):
        return "".join(_element(name, item) for item in value or ())
    if isinstance(value, Mapping):
        text = "".join(_element(*child) for child in value.items())
    elif isinstance(value, bool):
        text = str(value).lower()
    else:
        text = _SPECIAL.sub(lambda found: f"&#{ord(found[0])};", str(value))
    return f"<{name}{attributes}>{text}</{name}>"


class _WithoutEntities(ElementTree.TreeBuilder):
    def doctype(self, *_: object) -> NoReturn:
        raise ValueError("it has a DOCTYPE")


def parse(document: bytes, name: str) -> ElementTree.Element:
    try:
        root = ElementTree.fromstring(document, ElementTree.XMLParser(target=_WithoutEntities()))
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise Error(400, "MalformedXML", f"The XML cannot be read: {error}.") from None
    if root.tag.rpartition("}")[2] != name:
        raise Error(400, "MalformedXML", f"The XML must be a {name}.")
    return root
