"""Signs a file's URL, and checks it. `usual` is how long its kind's URLs last, in seconds, or None if they are public.

A URL that lasts for another time says so, under the signature.
"""

import math
from collections.abc import Mapping
from typing import Any

from django.core import signing
from django.utils.http import urlencode


def query_for(kind: str, name: str, seconds: int | None, usual: int | None) -> str:
    if seconds is None and usual is None:
        return ""
    query = {} if seconds == usual else {"seconds": str(math.inf if seconds is None else seconds)}
    query["signature"] = _signer(kind, query.get("seconds")).sign(name).removeprefix(name)
    return f"?{urlencode(query)}"


def check(query: Mapping[str, Any], kind: str, name: str, usual: int | None) -> None:
    if usual is not None:
        signed, seconds = name + query.get("signature", ""), query.get("seconds")
        if (signer := _signer(kind, seconds)).unsign(signed) != name:
            raise signing.BadSignature
        signer.unsign(signed, usual if seconds is None else float(seconds))  # type: ignore[arg-type]


def _signer(kind: str, seconds: str | None) -> signing.TimestampSigner:
    return signing.TimestampSigner(salt=f"siteswitch {kind}" if seconds is None else f"siteswitch:{(kind, seconds)}")
