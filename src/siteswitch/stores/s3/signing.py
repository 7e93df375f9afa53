"""Requests to an S3 store that the client library cannot make. botocore signs them, and aiohttp sends them."""

import hashlib
import ssl
from collections.abc import Mapping
from functools import lru_cache

from siteswitch.config import BlobsConfig, authority

NO_CONTENT = hashlib.sha256().digest()
_ALWAYS_SIGNED = ("x-amz-", "content-type")


def tls_for(config: BlobsConfig) -> ssl.SSLContext:
    return trusting(authority(config.ca_file) if config.ca_file else None)


@lru_cache(maxsize=4)
def trusting(certificate: str | None) -> ssl.SSLContext:
    """Loading the system's authorities holds the event loop for 20 ms or more."""
    tls = ssl.create_default_context()
    if certificate:
        tls.load_verify_locations(cadata=certificate)
    return tls


def signed(
    config: BlobsConfig, method: str, url: str, headers: Mapping[str, str] | None = None, digest: bytes = NO_CONTENT
) -> dict[str, str]:
    """The headers to send with a body of this SHA-256. The first call spends a while loading botocore."""
    from botocore import auth, awsrequest, credentials  # type: ignore[import-untyped]

    # Stores disagree on how to sign a run of spaces. Such a header goes unsigned if it may, and loses them if not.
    tidy = {name: " ".join(value.split()) for name, value in (headers or {}).items()}
    unsigned = {
        name: value
        for name, value in (headers or {}).items()
        if value != tidy[name] and not name.lower().startswith(_ALWAYS_SIGNED)
    }
    request = awsrequest.AWSRequest(method, url, {name: tidy[name] for name in tidy if name not in unsigned})
    key = credentials.Credentials(config.access_key.reveal(), config.secret_key.reveal())
    signer = auth.S3SigV4Auth(key, "s3", config.region)
    signer.payload = lambda _: digest.hex()
    signer.add_auth(request)
    return dict(request.headers) | unsigned


def error_code(text: str) -> str:
    return text.partition("<Code>")[2].partition("<")[0][:100]
