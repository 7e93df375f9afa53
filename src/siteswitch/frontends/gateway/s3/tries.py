"""The tries of one call, which an SDK sends again when it misses the answer."""

import re

from siteswitch.frontends.gateway.s3.calls import Call

_FIRST = re.compile(r"(^|; *)attempt=1(;|$)")


def idempotency_key(call: Call, *what: str) -> str | None:
    """What all of them share."""
    return " ".join((invocation, *what)) if (invocation := call.headers.get("amz-sdk-invocation-id")) else None


def is_first(call: Call) -> bool:
    return bool(_FIRST.search(call.headers.get("amz-sdk-request", "")))
