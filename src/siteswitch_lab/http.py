"""The lab's own few HTTP calls. They never go through a proxy that the environment names."""

import json
import ssl
import urllib.request
from http.client import HTTPException
from typing import Any


def get(request: str | urllib.request.Request, tls: ssl.SSLContext | None = None, seconds: float = 5) -> bytes:
    """The body of a successful answer. Anything else is an `OSError`."""
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.HTTPSHandler(context=tls) if tls else urllib.request.HTTPHandler())
    try:
        with opener.open(request, timeout=seconds) as answer:
            body: bytes = answer.read()
    except HTTPException as error:
        raise OSError(repr(error)) from error
    if not 200 <= answer.status < 300:
        raise OSError(f"HTTP {answer.status}: {body[:300].decode(errors='replace')}")
    return body


def call(
    url: str, body: object = None, *, token: str = "", tls: ssl.SSLContext | None = None, seconds: float = 5
) -> Any:
    """GET, or POST if there is a body, with JSON both ways."""
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    data = None if body is None else json.dumps(body).encode()
    return json.loads(get(urllib.request.Request(url, data, headers), tls, seconds))


def put_to_s3(
    address: str,
    path: str,
    query: str,
    body: bytes,
    tls: ssl.SSLContext | None = None,
    *,
    region: str,
    key: str,
    secret: str,
) -> None:
    """For what the S3 client cannot reach, such as a bucket's settings."""
    # Slow to load, and only a store's first start needs it.
    from botocore import auth, awsrequest, credentials  # type: ignore[import-untyped]

    request = awsrequest.AWSRequest("PUT", f"{'https' if tls else 'http'}://{address}{path}?{query}", data=body)
    auth.S3SigV4Auth(credentials.Credentials(key, secret), "s3", region).add_auth(request)
    get(urllib.request.Request(request.url, body, dict(request.headers), method="PUT"), tls)
