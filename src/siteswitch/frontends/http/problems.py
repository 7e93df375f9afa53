"""Errors as `application/problem+json`. The status tells a client whether its write may have happened."""

from aiohttp import web

from siteswitch.guard import (
    ConditionFailed,
    GuardError,
    InvalidRequest,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
)
from siteswitch.network.https import problem_response

_ENDINGS: dict[type[GuardError], tuple[int, str]] = {
    InvalidRequest: (400, "The request is out of bounds."),
    NotFound: (404, "It does not exist, or was deleted."),
    Overtaken: (409, "Another write to the same key won. Try again."),
    ConditionFailed: (412, "The condition does not hold."),
    Unavailable: (503, "This site cannot answer just now."),
    OutcomeUnknown: (504, "The write may or may not take effect."),
}


class Problem(Exception):
    def __init__(self, status: int, detail: str, headers: dict[str, str] | None = None, **fields: str) -> None:
        super().__init__(detail)
        self.status = status
        self.headers = headers or {}
        self.fields = fields

    def response(self) -> web.Response:
        return problem_response(self.status, str(self), self.headers, **self.fields)


def problem_of(error: GuardError) -> Problem:
    status, detail = next(
        (ending for kind, ending in _ENDINGS.items() if isinstance(error, kind)), _ENDINGS[OutcomeUnknown]
    )
    return Problem(status, str(error) or detail, {"Retry-After": "1"} if status == 503 else None)
