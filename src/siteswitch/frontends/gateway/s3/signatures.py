"""Lets a request in only if botocore, given the gateway's secret, signs it as its client did."""

import hashlib
import hmac
import re
import time
from dataclasses import dataclass
from datetime import datetime
from types import SimpleNamespace
from typing import Any
from urllib.parse import quote

from botocore.auth import HmacV1Auth, S3SigV4Auth  # type: ignore[import-untyped]
from botocore.credentials import Credentials  # type: ignore[import-untyped]

from siteswitch.config import Config, ConfigError
from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.documents import Error, number

UNSIGNED = "UNSIGNED-PAYLOAD"
_V4 = "AWS4-HMAC-SHA256"
_AUTHORIZATION = re.compile(rf"{_V4} +Credential=([^,]+), *SignedHeaders=([^,]+), *Signature=(\w+)")
_SCOPE = re.compile(r"(.+)/([0-9]{8})/([^/]*)/s3/aws4_request")
_TIME = re.compile(r"[0-9]{8}T[0-9]{6}Z")
_BLANKS = re.compile(r"[ \t]+")
_PRESIGNING = {f"x-amz-{part}" for part in ("algorithm", "credential", "date", "expires", "signedheaders")}
_SKEW_S = 15 * 60
_LONGEST_S = 7 * 24 * 3600
_NO_CONTENT = hashlib.sha256().hexdigest()


@dataclass
class Chain:
    """Each chunk of a body is signed together with the signature before it."""

    signer: Any
    request: SimpleNamespace
    previous: str

    def expect_chunk(self, digest: str, given: str) -> None:
        self._expect("PAYLOAD", f"{_NO_CONTENT}\n{digest}", given)

    def expect_trailer(self, digest: str, given: str) -> None:
        self._expect("TRAILER", digest, given)

    def _expect(self, what: str, digests: str, given: str) -> None:
        scope, timestamp = self.signer.credential_scope(self.request), self.request.context["timestamp"]
        text = "\n".join((f"{_V4}-{what}", timestamp, scope, self.previous, digests))
        _expect_same(self.signer.signature(text, self.request), given)
        self.previous = given


def signatures_in(call: Call) -> int:
    return sum(("authorization" in call.sent, "X-Amz-Signature" in call.query, "Signature" in call.query))


class Signatures:
    def __init__(self, config: Config) -> None:
        self.take_in(config)

    def take_in(self, config: Config) -> None:
        keys = [secret and secret.reveal() for secret in (config.gateway.access_key, config.gateway.secret_key)]
        if not all(keys):
            raise ConfigError(
                "To serve S3, add `[gateway]` with an `access_key` and a `secret_key` that are not empty."
            )
        self._credentials = Credentials(*keys)

    def check(self, call: Call) -> Chain | None:
        """It vouches for the body only through `x-amz-content-sha256`, which the body's reader must check."""
        if signatures_in(call) != 1:
            raise Error(403, "AccessDenied", "A request needs exactly one signature.")
        if "Signature" in call.query:
            self._check_v2(call)
            return None
        if "X-Amz-Signature" in call.query:
            scope, names, given, lasts = (
                call.query.get(f"X-Amz-{part}", "") for part in ("Credential", "SignedHeaders", "Signature", "Expires")
            )
            return self._check_v4(call, scope, names, given, number(lasts, "X-Amz-Expires", range(_LONGEST_S + 1)))
        # A presigned URL's signature is right in a header too, and would there outlive the URL.
        if _PRESIGNING & {name.lower() for name in call.query}:
            raise Error(403, "AccessDenied", "A presigned URL must have its signature in its query.")
        if not (parts := _AUTHORIZATION.fullmatch(call.sent["authorization"])):
            raise Error(403, "AccessDenied", f"The Authorization header must use {_V4}.")
        return self._check_v4(call, parts[1], parts[2], parts[3], _SKEW_S)

    def _check_v4(self, call: Call, credential: str, names: str, given: str, lasts_s: int) -> Chain:
        timestamp, signed = call.headers.get("x-amz-date", ""), names.split(";")
        if not (scope := _SCOPE.fullmatch(credential)) or scope[2] != timestamp[:8]:
            raise Error(403, "AccessDenied", "The credential must be for s3, on the day of X-Amz-Date.")
        self._expect_known(scope[1])
        # The holder of a presigned URL could otherwise add one, such as x-amz-copy-source.
        vital = {"host", *(name for name in call.sent if name.startswith("x-amz-"))} - {"x-amz-content-sha256"}
        if not vital.issubset(signed):
            raise Error(403, "AccessDenied", "Host and every header that begins with x-amz- must be signed.")
        signer = S3SigV4Auth(self._credentials, "s3", scope[3])
        query = {name: value for name, value in call.query.items() if name != "X-Amz-Signature"}
        request = SimpleNamespace(url="", params=query, context={"timestamp": timestamp})
        headers = "".join(f"{name}:{_BLANKS.sub(' ', call.sent.get(name, ''))}\n" for name in signed)
        payload = call.headers.get("x-amz-content-sha256", UNSIGNED if "X-Amz-Signature" in call.query else "")
        lines = (call.request.method, quote(call.path), signer.canonical_query_string(request), headers, names, payload)
        _expect_same(signer.signature(signer.string_to_sign(request, "\n".join(lines)), request), given)
        if not -_SKEW_S <= time.time() - _seconds(timestamp) <= lasts_s:
            code = "AccessDenied" if "X-Amz-Signature" in call.query else "RequestTimeTooSkewed"
            raise Error(403, code, "The request has expired, or a clock is wrong.")
        return Chain(signer, request, given)

    def _check_v2(self, call: Call) -> None:
        """boto3 presigns so unless it is told otherwise. That signs neither a listing's prefix nor a body."""
        if not call.key[1]:
            raise Error(403, "AccessDenied", f"A request for a bucket must use {_V4}.")
        self._expect_known(call.query.get("AWSAccessKeyId", ""))
        signer, expires = HmacV1Auth(self._credentials), call.query.get("Expires", "")
        query = [f"{n}={value}" if value else n for n, value in sorted(call.query.items()) if n in signer.QSAOfInterest]
        lines = [call.request.method, call.sent.get("content-md5", ""), call.sent.get("content-type", ""), expires]
        lines += [f"{name}:{value}" for name, value in sorted(call.headers.items()) if name.startswith("x-amz-")]
        lines.append(quote(call.path) + ("?" + "&".join(query) if query else ""))
        _expect_same(signer.sign_string("\n".join(lines)), call.query["Signature"])
        if time.time() > number(expires, "Expires", range(10**18)):
            raise Error(403, "AccessDenied", "The request has expired.")

    def _expect_known(self, access_key: str) -> None:
        if not hmac.compare_digest(access_key.encode(), self._credentials.access_key.encode()):
            raise Error(403, "InvalidAccessKeyId", "The access key is not the gateway's.")


def _seconds(timestamp: str) -> float:
    try:
        return datetime.fromisoformat(timestamp if _TIME.fullmatch(timestamp) else "").timestamp()
    except ValueError:
        raise Error(403, "AccessDenied", "X-Amz-Date must be a time such as 20270108T150000Z.") from None


def _expect_same(expected: str, given: str) -> None:
    if not hmac.compare_digest(expected.encode(), given.encode()):
        raise Error(403, "SignatureDoesNotMatch", "The signature does not match the request.")
