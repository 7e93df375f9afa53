"""Requests with no signature. Each may only read one file that is public."""

from dataclasses import replace

from aiohttp import web
from botocore.auth import HmacV1Auth  # type: ignore[import-untyped]

from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.documents import Error
from siteswitch.frontends.gateway.s3.intake import Intake
from siteswitch.frontends.gateway.s3.operations import Operations
from siteswitch.guard import Missing, NotFound
from siteswitch.guard.files import File

_OF_S3 = frozenset(HmacV1Auth.QSAOfInterest)
"""These ask for something other than the file as it is. Any other parameter only defeats a browser's cache."""
_MOST_REQUESTS = 256
"""They have room of their own, so that strangers cannot keep the application out."""


def _denied() -> Error:
    """A private file and an absent one get the same answer."""
    return Error(403, "AccessDenied", "A request needs exactly one signature, unless it reads a public file.")


class PublicReads:
    def __init__(self, operations: Operations) -> None:
        self._operations, self._in_hand = operations, 0

    async def answer(self, call: Call) -> web.StreamResponse:
        kind, name = self._operations.buckets.get(call.key[0]), call.key[1]
        if not (kind and name) or call.request.method not in ("GET", "HEAD") or not _OF_S3.isdisjoint(call.query):
            raise _denied()
        if not (by_prefix := name.startswith(tuple(kind.public_prefixes))) and not kind.public_acls:
            raise _denied()
        self._operations.expect_valid(call.key)

        def admit(file: File) -> None:
            if not (by_prefix or file.description.public):
                raise _denied()

        if self._in_hand >= _MOST_REQUESTS:
            raise Error(503, "SlowDown", f"This gateway has {_MOST_REQUESTS} unsigned requests in hand.")
        self._in_hand += 1
        try:
            await self._operations.expect_role(call := replace(call, query={}, headers=call.sent))
            return await self._operations.get(call, Intake(call, None, 0), admit)
        except NotFound:
            if by_prefix:
                raise
            raise _denied() from None
        except Missing:  # Or a stranger would learn that a private file had this name.
            if by_prefix or await self._operations.was_public(call.key):
                raise
            raise _denied() from None
        finally:
            self._in_hand -= 1
