"""What is wrong with a bucket, or with one of the endpoints that lead to it."""

import asyncio
import itertools
from collections.abc import Iterator
from functools import partial
from urllib.parse import quote
from xml.etree import ElementTree

import aiohttp
from yarl import URL

from siteswitch.config import BlobsConfig
from siteswitch.protocol.cases import Problem
from siteswitch.stores.object_names import PREFIX
from siteswitch.stores.s3.resolver import Resolver
from siteswitch.stores.s3.signing import error_code, signed, tls_for
from siteswitch.stores.s3.size_limit import PART_BYTES, SizeLimit

RESERVED = "beacon-v1"
"""Names that begin with this are the harness's own, and hold no key's body."""

_ANSWER_S = 3.0
_ARCHIVES = ("GLACIER", "DEEP_ARCHIVE")
_NO_SUCH_FEATURE = (405, 501)
# Most clients word a certificate that they distrust much as they do a refused connection.
_START_IT = "Start the store, create the bucket, and let the key use it. A private authority needs `ca_file`."


async def problems(config: BlobsConfig, limit: SizeLimit) -> list[Problem]:
    connector = aiohttp.TCPConnector(ssl=tls_for(config), resolver=Resolver())
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(_ANSWER_S)) as session:
        return await _Bucket(config, session).problems(limit)


class _Bucket:
    def __init__(self, config: BlobsConfig, session: aiohttp.ClientSession) -> None:
        self._config, self._session = config, session

    async def problems(self, limit: SizeLimit) -> list[Problem]:
        where, endpoints = f"bucket {self._config.bucket}", self._config.endpoints
        answers = await asyncio.gather(*(self._get(endpoint, f"/{RESERVED}-absent") for endpoint in endpoints))
        found, working = [], []
        for endpoint, (status, text) in zip(endpoints, answers, strict=True):
            if status == 404 and "<Code>NoSuchKey</Code>" in text:
                working.append(endpoint)
            elif status == 403 and "<Code>AccessDenied</Code>" in text:
                problem = f"{endpoint} answers 403 for a missing key, so a lost file cannot be told from a failure."
                fix = "Let the key read and list the bucket (`s3:GetObject` and `s3:ListBucket`)."
                found.append(Problem(where, problem, fix, "blocker"))
            else:
                problem = f"The node {endpoint} does not serve the bucket: {_failure(status, text)}"
                found.append(Problem(where, problem, _START_IT))
        refusals = await asyncio.gather(*(limit.refuses(self._session, endpoint) for endpoint in working))
        for endpoint in itertools.compress(working, refusals):
            problem = f"{endpoint} refuses a request of {PART_BYTES >> 20} MiB, so it cannot store a large file."
            fix = "Raise the limit of the proxy before it, such as nginx's `client_max_body_size`."
            found.append(Problem(where, problem, fix, "blocker"))
        if working:
            get = partial(self._get, working[0])
            versioning, lifecycle = await asyncio.gather(get("?versioning="), get("?lifecycle="))
            found += [Problem(where, *each) for each in (*_versioning(*versioning), *_expiry(*lifecycle))]
        return found

    async def _get(self, endpoint: str, rest: str) -> tuple[int, str]:
        """The status is 0 if there was no answer."""
        url = f"{endpoint.rstrip('/')}/{quote(self._config.bucket)}{rest}"
        headers = await asyncio.to_thread(signed, self._config, "GET", url)
        try:
            async with self._session.get(URL(url, encoded=True), headers=headers, allow_redirects=False) as answer:
                return answer.status, await answer.text(errors="replace")
        except (aiohttp.ClientError, OSError) as error:
            return 0, str(error) or f"no answer in {_ANSWER_S:.0f} s"


def _failure(status: int, text: str) -> str:
    return f"HTTP {status} {error_code(text)}".rstrip() + "." if status else f"{text.rstrip('.')}."


def _setting(status: int, text: str) -> ElementTree.Element | None:
    """It is empty if the bucket has no such setting, and None if it could not be read."""
    if status in _NO_SUCH_FEATURE or status == 204 or "<Code>NoSuchLifecycleConfiguration</Code>" in text:
        return ElementTree.Element("none")
    try:
        return ElementTree.fromstring(text) if status == 200 else None
    except ElementTree.ParseError:
        return None


def _versioning(status: int, text: str) -> Iterator[tuple[str, str]]:
    if (setting := _setting(status, text)) is None:
        problem = f"Whether the bucket keeps old versions could not be checked: {_failure(status, text)}"
        yield problem, "Let the key read that setting (`s3:GetBucketVersioning`)."
    elif state := setting.findtext("{*}Status"):
        problem = f"Versioning is {state.lower()}, so the bucket keeps old versions, and the bytes of a deleted file."
        yield problem, "Use a bucket that has never had versioning. Suspending it keeps the versions that exist."


def _expiry(status: int, text: str) -> Iterator[tuple[str, str]]:
    if (setting := _setting(status, text)) is None:
        problem = f"Whether the bucket expires its objects could not be checked: {_failure(status, text)}"
        yield problem, "Let the key read its lifecycle rules (`s3:GetLifecycleConfiguration`)."
        return
    for rule in setting.iterfind("{*}Rule"):
        prefix = rule.findtext(".//{*}Prefix") or ""
        ours = prefix.startswith(PREFIX) or PREFIX.startswith(prefix) or RESERVED.startswith(prefix)
        if rule.findtext("{*}Status") != "Enabled" or not ours or rule.find(".//{*}Tag") is not None:
            continue
        name = rule.findtext("{*}ID") or "without a name"
        if rule.findtext("{*}Expiration/{*}Days") or rule.findtext("{*}Expiration/{*}Date"):
            yield f"The lifecycle rule {name} expires objects, so files will vanish.", "Remove its expiration."
        if any(storage.text in _ARCHIVES for storage in rule.iterfind("{*}Transition/{*}StorageClass")):
            yield f"The lifecycle rule {name} archives objects, which then cannot be read.", "Remove its transition."
