"""Checks each request's signature, and gives it to the one operation that knows all of its parameters."""

import logging
from collections.abc import Awaitable, Callable

from aiohttp import web

from siteswitch.frontends.gateway.s3 import headers, listings
from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.documents import FAILURES, Error, unsupported
from siteswitch.frontends.gateway.s3.intake import Intake
from siteswitch.frontends.gateway.s3.operations import Operations
from siteswitch.frontends.gateway.s3.public import PublicReads
from siteswitch.frontends.gateway.s3.signatures import Signatures, signatures_in

log = logging.getLogger(__name__)

_Operation = Callable[[Operations, Call, Intake], Awaitable[web.StreamResponse]]

_OF_A_READ = " ".join(("partNumber", *headers.OVERRIDES))
_ROUTES: list[tuple[str, str, str, str, _Operation]] = [
    # What is addressed, the method, the parameter that it needs, and those that it may have.
    ("service", "GET", "", "", Operations.list_buckets),
    ("bucket", "HEAD", "", "", Operations.confirm_bucket),
    ("bucket", "PUT", "", "", Operations.confirm_bucket),
    ("bucket", "GET", "location", "", Operations.describe_bucket),
    ("bucket", "GET", "versioning", "", Operations.describe_bucket),
    ("bucket", "GET", "", listings.PARAMETERS, Operations.list_files),
    ("bucket", "POST", "delete", "", Operations.delete_many),
    ("file", "GET", "", _OF_A_READ, Operations.get),
    ("file", "HEAD", "", _OF_A_READ, Operations.get),
    ("file", "PUT", "", "", Operations.put),
    ("file", "DELETE", "", "", Operations.delete),
    ("file", "POST", "uploads", "", Operations.begin_upload),
    ("file", "PUT", "uploadId", "partNumber", Operations.put_part),
    ("file", "GET", "uploadId", "max-parts part-number-marker", Operations.list_parts),
    ("file", "POST", "uploadId", "", Operations.complete_upload),
    ("file", "DELETE", "uploadId", "", Operations.abort_upload),
]
_ANYWHERE = {"x-id", "AWSAccessKeyId", "Signature", "Expires", "content-type", "content-md5"}
_MOST_REQUESTS = 256
"""Each may hold a few blocks in memory."""


class Service:
    def __init__(self, operations: Operations, signatures: Signatures) -> None:
        self._operations, self._signatures, self._in_hand = operations, signatures, 0
        self._public = PublicReads(operations)

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            response = await self._answer(Call.of(request))
        except FAILURES as error:
            response = Error.of(error).response()
        except Exception:
            log.exception("%s %r failed", request.method, request.rel_url.raw_path)
            response = Error(500, "InternalError", "The gateway failed. A write may or may not take effect.").response()
        if not request.content.is_eof():
            response.force_close()  # A refused client may never send the rest, so nothing can follow it.
        return response

    async def _answer(self, call: Call) -> web.StreamResponse:
        if not signatures_in(call):
            return await self._public.answer(call)
        body = Intake(call, self._signatures.check(call), self._operations.most_bytes)
        if call.path != "/":
            self._operations.expect_valid(call.key)
        kind = self._operations.buckets.get(call.key[0])
        headers.expect_supported(call, public_acls=bool(kind and kind.public_acls and call.key[1]))
        operation = _operation(call)
        if self._in_hand >= _MOST_REQUESTS:
            raise Error(503, "SlowDown", f"This gateway has {_MOST_REQUESTS} requests in hand.")
        self._in_hand += 1
        try:
            await self._operations.expect_role(call)
            return await operation(self._operations, call, body)
        finally:
            self._in_hand -= 1


def _operation(call: Call) -> _Operation:
    """An unknown parameter may name another operation, as `?acl` does, whose body must not replace the file."""
    addressed = "file" if call.key[1] else "bucket" if call.key[0] else "service"
    given = {name for name in call.query if not name.lower().startswith("x-amz-")} - _ANYWHERE
    for target, method, needed, optional, operation in _ROUTES:
        is_for_it = (target, method) == (addressed, call.request.method)
        if is_for_it and {*needed.split()} <= given <= {*needed.split(), *optional.split()}:
            return operation
    raise unsupported(f"{call.request.method} on a {addressed}, with {', '.join(sorted(given)) or 'no parameter'}")
