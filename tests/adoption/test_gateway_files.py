"""boto3 and rclone, behind `siteswitch gateway`. West's uses TLS, over which boto3 sends its bodies in chunks."""

import asyncio
import base64
import contextlib
import gzip
import hashlib
import http.client
import io
import os
import random
import runpy
import subprocess
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import boto3
import pytest
from adoption.s3_histories import CONDITIONAL, PLAIN, UNKNOWN, Call, has_an_order
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from botocore import auth, awsrequest, credentials
from botocore.config import Config
from botocore.exceptions import ClientError, IncompleteReadError, ReadTimeoutError, ResponseStreamingError

from siteswitch.frontends.gateway import process
from siteswitch.frontends.gateway.s3.operations import Operations
from siteswitch.frontends.gateway.s3.service import Service
from siteswitch.frontends.gateway.s3.signatures import Signatures
from siteswitch.guard import OutcomeUnknown, load_config
from siteswitch.guard.write import waves
from siteswitch.payload import Payload
from siteswitch.protocol.objects import BLOCK_BYTES, Description
from siteswitch_lab import configs, gateways
from siteswitch_lab.binaries import program
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare

SITES = ("east", "west")
ON_LAB = Path(__file__).parents[2] / "examples/django_site/on_lab.py"
ADOPT = '\n[adopt]\nbuckets.media = { site = "east", bucket = "uploads" }\n'
LARGE = random.Random(1).randbytes(9 * BLOCK_BYTES + 5)


class Bucket:
    """Each of boto3's calls, with a file's name first."""

    def __init__(self, lab, url, name, keys, *, tries=8, **options):
        self.lab, self.url, self.name = lab, url, name
        config = Config(proxies={}, retries={"mode": "legacy", "total_max_attempts": tries}, **options)
        session = boto3.Session(*keys, region_name=options.get("region_name", "us-east-1"))
        self.client = session.client("s3", endpoint_url=url, verify=str(lab.folder.ca_file), config=config)

    def __getattr__(self, call):
        def make(*name, **options):
            return getattr(self.client, call)(Bucket=self.name, **dict(zip(["Key"], name, strict=False)), **options)

        return make

    def read(self, name, **options):
        return self.get_object(name, **options)["Body"].read()

    def names(self, call="list_objects_v2", page=1000, **options):
        pages = self.client.get_paginator(call).paginate(
            Bucket=self.name, PaginationConfig={"PageSize": page}, **options
        )
        found = pages.build_full_result()
        return [one["Key"] for one in found.get("Contents", ())], [f["Prefix"] for f in found.get("CommonPrefixes", ())]

    def presign(self, call, name, seconds=3600, **options):
        return self.client.generate_presigned_url(call, {"Bucket": self.name, "Key": name, **options}, seconds)


def through_gateway(lab, site, keys=None, **options):
    url = f"{'https' if site == 'west' else 'http'}://{gateways.host_of(lab, site)}:{gateways.S3_PORT}"
    return Bucket(lab, url, "media", keys or (gateways.ACCESS_KEY, gateways.secret_key(lab)), **options)


def in_store(lab, site, name=None):
    blobs = lab.config().places[site].blobs
    keys = blobs.access_key.reveal(), blobs.secret_key.reveal()
    options = {"region_name": configs.REGION, "response_checksum_validation": "when_required"}
    return Bucket(lab, blobs.endpoints[0], name or blobs.bucket, keys, **options)


def code_of(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except ClientError as error:
        return error.response["Error"]["Code"]


def send(lab, method, url, headers=None, body=None):
    """Exactly that request, until the gateway is sure of its answer."""

    def attempt():
        parts = urlsplit(url)
        with contextlib.closing(http.client.HTTPConnection(parts.netloc)) as connection:
            connection.request(method, url.partition(parts.netloc)[2], body, headers or {})
            response = connection.getresponse()
            return response.status not in (503, 504) and (response.status, response.read())

    return wait_for(lab.folder, "an answer", attempt, retry=())


def sign(lab, method, url, payload, headers=None):
    """Returns the headers, and what signs a chunk."""
    request = awsrequest.AWSRequest(method, url, headers)
    signer = auth.S3SigV4Auth(credentials.Credentials(gateways.ACCESS_KEY, gateways.secret_key(lab)), "s3", "anywhere")
    signer.payload = lambda _: payload
    signer.add_auth(request)
    signatures = [request.headers["Authorization"][-64:]]

    def chunk(data):
        lines = ["AWS4-HMAC-SHA256-PAYLOAD", request.context["timestamp"], signer.credential_scope(request)]
        lines += [signatures[-1], hashlib.sha256().hexdigest(), hashlib.sha256(data).hexdigest()]
        signatures.append(signer.signature("\n".join(lines), request))
        return b"%x;chunk-signature=%b\r\n%b\r\n" % (len(data), signatures[-1].encode(), data)

    return dict(request.headers), chunk


@pytest.fixture(scope="module")
def media(app):
    runpy.run_path(str(ON_LAB))["prepare"](app.lab)
    old = in_store(app.lab, "east", "uploads")
    old.put_object("old/small", Body=b"old", ContentType="text/x-old", Metadata={"by": "ada"})
    old.put_object("old/large", Body=LARGE, WebsiteRedirectLocation="/elsewhere")
    app.configure(ADOPT + gateways.settings(app.lab))
    with contextlib.ExitStack() as stack:
        for site in SITES:
            stack.enter_context(gateways.serving(app.lab, site, app.path_of(site), tls=site == "west"))
        bucket = through_gateway(app.lab, "east")
        assert bucket.read("old/small") == b"old"
        app.must("adopt")
        yield bucket


def test_an_adopted_file_keeps_its_etag_its_time_and_its_headers(app, media):
    for name in ("old/small", "old/large"):
        heads = [bucket.head_object(name) for bucket in (media, in_store(app.lab, "east", "uploads"))]
        for field in ("ETag", "LastModified", "ContentLength", "Metadata"):
            assert heads[0][field] == heads[1][field]
    assert media.head_object("old/small")["ContentType"] == "text/x-old"
    for first in (5, 3 * BLOCK_BYTES - 2):
        assert media.read("old/large", Range=f"bytes={first}-{first + 9}") == LARGE[first : first + 10]


@pytest.mark.parametrize("name", ["plain", "a b+c%2F/../é?#&<x>\r\n", "/folder//", "n" * 255], ids=len)
def test_a_file_is_stored_copied_listed_and_deleted_under_its_exact_name(media, name):
    body = gzip.compress(b"words")
    given = {"ContentType": "text/plain", "ContentEncoding": "gzip", "Metadata": {"by": "two  blanks"}}
    assert media.put_object(name, Body=body, **given)["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
    media.copy_object("copy", CopySource={"Bucket": "media", "Key": name})
    for found in (media.get_object(name), media.get_object("copy")):
        assert (found["Body"].read(), {field: found[field] for field in given}) == (body, given)
    assert media.names(Prefix=name) == ([name], [])
    order = {"Objects": [{"Key": name}, {"Key": "never written"}]}
    wait_for(media.lab.folder, "deletes", lambda: media.delete_objects(Delete=order).get("Deleted") == order["Objects"])
    media.delete_object("copy")
    assert (code_of(media.read, name), code_of(media.head_object, "copy")) == ("NoSuchKey", "404")
    assert media.names(Prefix=name) == ([], [])


def test_a_resent_delete_of_an_absent_file_spares_a_later_put(app, media):
    url = f"{media.url}/media/late"
    headers, _ = sign(app.lab, "DELETE", url, "UNSIGNED-PAYLOAD", {"amz-sdk-invocation-id": "once"})
    assert send(app.lab, "DELETE", url, headers)[0] == 204
    media.put_object("late", Body=b"late")
    assert (send(app.lab, "DELETE", url, headers)[0], media.read("late")) == (204, b"late")


def test_a_resent_copy_or_conditional_delete_gets_its_first_answer_and_has_no_effect(app, media):
    def status(method, headers):
        url, headers = f"{media.url}/media/resent", headers | {"amz-sdk-invocation-id": "once"}
        return send(app.lab, method, url, sign(app.lab, method, url, "UNSIGNED-PAYLOAD", headers)[0])[0]

    copy, delete = {"x-amz-copy-source": "media/source"}, {"If-Match": media.put_object("source", Body=b"1")["ETag"]}
    wait_for(app.lab.folder, "a copy", lambda: status("PUT", copy) == 200 and not code_of(media.read, "resent"))
    assert [status("DELETE", delete), status("DELETE", delete)] == [204, 204]
    media.put_object("source", Body=b"2")
    assert (status("PUT", copy), code_of(media.read, "resent")) == (200, "NoSuchKey")


def test_conditions_hold(media):
    etag = media.put_object("guarded", Body=b"", IfNoneMatch="*")["ETag"]
    modified = media.head_object("guarded")["LastModified"]
    assert code_of(media.read, "guarded", IfNoneMatch=etag) == "304"
    assert code_of(media.read, "guarded", IfModifiedSince=modified) == "304"
    assert code_of(media.read, "guarded", IfUnmodifiedSince=modified - timedelta(1)) == "PreconditionFailed"
    media.put_object("guarded", Body=b"second", IfMatch=etag)
    for condition in ({"IfMatch": etag}, {"IfNoneMatch": "*"}):
        assert code_of(media.put_object, "guarded", Body=b"third", **condition) == "PreconditionFailed"
    assert code_of(media.delete_object, "guarded", IfMatch=etag) == "PreconditionFailed"
    assert code_of(media.copy_object, "x", CopySource="media/guarded", CopySourceIfMatch=etag) == "PreconditionFailed"
    assert media.read("guarded", IfNoneMatch=etag) == b"second"


def test_both_listings_agree_with_a_model(media):
    chance = random.Random(2)
    names = {"tree/" + "".join(chance.choices("ab/é\U0010ffff", k=chance.randint(0, 4))) for _ in range(120)}
    deleted = chance.sample(sorted(names), 20)
    with ThreadPoolExecutor(10) as threads:
        list(threads.map(lambda name: media.put_object(name, Body=b""), names))
        list(threads.map(media.delete_object, deleted))
    names = sorted(names.difference(deleted))
    for _ in range(30):
        prefix, delimiter = chance.choice(names)[: chance.randint(4, 7)], chance.choice(["", "/", "/", "ab"])
        after = chance.choice(["", "", chance.choice(names) + "a"])
        call, start = chance.choice([("list_objects", "Marker"), ("list_objects_v2", "StartAfter")])
        rests = [name.removeprefix(prefix) for name in names if name.startswith(prefix) and name > after]
        deep = [rest for rest in rests if delimiter and delimiter in rest]
        folders = sorted({prefix + rest.partition(delimiter)[0] + delimiter for rest in deep})
        found = media.names(call, chance.choice([2, 7, 1000]), Prefix=prefix, Delimiter=delimiter, **{start: after})
        assert found == ([prefix + rest for rest in rests if rest not in deep], folders), (prefix, delimiter, after)


def test_a_large_file_goes_in_parts_and_comes_in_ranges(media):
    media.client.upload_fileobj(io.BytesIO(LARGE), "media", "large")
    media.client.copy({"Bucket": "media", "Key": "large"}, "media", "large copy")
    media.client.download_fileobj("media", "large copy", received := io.BytesIO())
    assert received.getvalue() == LARGE
    parts = b"".join(hashlib.md5(part).digest() for part in (LARGE[: 8 << 20], LARGE[8 << 20 :]))
    assert media.head_object("large copy")["ETag"] == f'"{hashlib.md5(parts).hexdigest()}-2"'
    edge = BLOCK_BYTES
    spans = {
        "0-0": LARGE[:1],
        "-7": LARGE[-7:],
        f"{edge - 1}-{edge}": LARGE[edge - 1 : edge + 1],
        "3-99999999": LARGE[3:],
    }
    for span, expected in spans.items():
        assert media.read("large", Range=f"bytes={span}") == expected
    assert code_of(media.read, "large", Range=f"bytes={len(LARGE)}-") == "InvalidRange"


def test_an_upload_takes_effect_once_and_only_with_the_right_parts(media):
    upload = {"UploadId": media.create_multipart_upload("parted")["UploadId"]}
    parts = [
        {"PartNumber": number, "ETag": media.upload_part("parted", PartNumber=number, Body=body, **upload)["ETag"]}
        for number, body in [(1, b"replaced"), (1, b"one "), (3, b"three")]
    ]
    assert [part["Size"] for part in media.list_parts("parted", **upload)["Parts"]] == [4, 5]

    def complete(chosen, name="parted", **whole):
        return code_of(media.complete_multipart_upload, name, MultipartUpload={"Parts": chosen}, **upload, **whole)

    assert [complete(parts[::2]), complete(parts[:0:-1])] == ["InvalidPart", "InvalidPartOrder"]
    assert (complete(parts[1:], "another"), code_of(media.read, "parted")) == ("NoSuchUpload", "NoSuchKey")
    assert complete(parts[1:], MpuObjectSize=8) == "InvalidRequest"
    whole = {
        "ChecksumType": "FULL_OBJECT",
        "ChecksumCRC32": base64.b64encode(zlib.crc32(b"one three").to_bytes(4)).decode(),
    }
    impatient = through_gateway(media.lab, "east", tries=1).complete_multipart_upload

    def wrongly_completed():
        code = code_of(impatient, "parted", MultipartUpload={"Parts": parts[2:]}, **upload, **whole)
        return code != "ServiceUnavailable" and [code]

    assert wait_for(media.lab.folder, "an answer", wrongly_completed) == ["BadDigest"]
    assert (complete(parts[1:], **whole), media.read("parted")) == (None, b"one three")
    media.delete_object("parted")
    assert (complete(parts[1:]), code_of(media.read, "parted")) == (None, "NoSuchKey")
    upload = {"UploadId": media.create_multipart_upload("parted")["UploadId"]}
    media.abort_multipart_upload("parted", **upload)
    assert complete(parts[1:]) == "NoSuchUpload"


def crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4)).decode()


def begin_upload(bucket, name, bodies, **options):
    """Returns what completes it."""
    upload = {"UploadId": bucket.create_multipart_upload(name, **options)["UploadId"]}
    parts = [
        {"PartNumber": number, "ETag": bucket.upload_part(name, PartNumber=number, Body=body, **upload)["ETag"]}
        for number, body in enumerate(bodies, 1)
    ]
    return upload | {"MultipartUpload": {"Parts": parts}}


@pytest.mark.parametrize("rival", ["put", "delete"])
def test_a_copy_onto_itself_undoes_no_racing_change(media, rival):
    copy = {"CopySource": "media/raced", "MetadataDirective": "REPLACE", "Metadata": {"seen": "yes"}}
    for _ in range(6):
        media.put_object("raced", Body=LARGE[: 2 * BLOCK_BYTES])
        with ThreadPoolExecutor() as threads:
            copying = threads.submit(code_of, media.copy_object, "raced", **copy)
            media.put_object("raced", Body=b"new") if rival == "put" else media.delete_object("raced")
        assert copying.result() in ((None,) if rival == "put" else (None, "NoSuchKey"))
        left = code_of(media.read, "raced") or media.read("raced")[:9]
        assert left == (b"new" if rival == "put" else "NoSuchKey")


def test_an_abort_and_a_completion_exclude_each_other(media):
    sent, completer = threading.Event(), through_gateway(media.lab, "east")
    completer.client.meta.events.register("before-send.s3", lambda **_: sent.set())
    for _ in range(3):
        sent.clear()
        media.put_object("contested", Body=b"old")
        upload = begin_upload(media, "contested", [LARGE])
        with ThreadPoolExecutor() as threads:
            completing = threads.submit(code_of, completer.complete_multipart_upload, "contested", **upload)
            sent.wait()
            media.head_object("old/small")
            aborted = code_of(media.abort_multipart_upload, "contested", UploadId=upload["UploadId"])
        ends = aborted, completing.result(), media.head_object("contested")["ContentLength"]
        assert ends in [(None, "NoSuchUpload", 3), ("NoSuchUpload", None, len(LARGE))]


def test_a_resent_abort_gets_its_first_answer(app, media):
    url = f"{media.url}/media/aborted?uploadId={media.create_multipart_upload('aborted')['UploadId']}"
    headers, _ = sign(app.lab, "DELETE", url, "UNSIGNED-PAYLOAD", {"amz-sdk-invocation-id": "an abort"})
    assert [send(app.lab, "DELETE", url, headers)[0] for _ in range(2)] == [204, 204]


def test_a_resent_copy_tells_of_the_bytes_that_it_stored(app, media):
    def copy(attempt):
        url, headers = f"{media.url}/media/moved%20to", {"x-amz-copy-source": "media/mover"}
        headers |= {"amz-sdk-invocation-id": "a move", "amz-sdk-request": f"attempt={attempt}; max=5"}
        return send(app.lab, "PUT", url, sign(app.lab, "PUT", url, "UNSIGNED-PAYLOAD", headers)[0])

    etag = media.put_object("mover", Body=b"first")["ETag"]
    assert etag.encode() in (first := copy(1))[1]
    media.put_object("mover", Body=b"second")
    assert copy(2) == first
    media.delete_object("mover")
    assert (copy(3), media.read("moved to")) == (first, b"first")


async def held(gate, work):
    """Starts the work, and returns its task once it waits at the gate."""
    task = asyncio.create_task(work)
    while not gate.n_waiting:
        assert not (await asyncio.wait([task], timeout=0.01))[0], task.result()
    return task


async def test_a_copy_whose_resend_another_gateway_refused_has_no_effect(app, media, monkeypatch):
    """The first try is at a gateway in this process. A busy site may refuse it, so there are several rounds."""
    config, store, gates = load_config(app.path_of("east")), Operations._store, []

    async def store_late(*arguments):
        if gates:
            await gates.pop().wait()
        return await store(*arguments)

    async def copy(gateway, name, attempt):
        url, headers = f"{gateway}/media/{name}", {"x-amz-copy-source": "media/fleeting"}
        headers |= {"amz-sdk-invocation-id": name, "amz-sdk-request": f"attempt={attempt}; max=5"}
        headers, _ = sign(app.lab, "PUT", url, "UNSIGNED-PAYLOAD", headers)
        return (await asyncio.to_thread(send, app.lab, "PUT", url, headers))[1]

    monkeypatch.setattr(Operations, "_store", store_late)
    async with (
        process._guarding(config, "east") as (site, _, opened),
        RawTestServer(Service(Operations(site, opened), Signatures(config)).answer) as slow,
    ):
        for name in (f"refused-copy-{n}" for n in range(10)):
            await asyncio.to_thread(media.put_object, "fleeting", Body=b"fleeting")
            gates.append(gate := asyncio.Barrier(2))
            first = await held(gate, copy(f"http://{slow.host}:{slow.port}", name, 1))
            await asyncio.to_thread(media.delete_object, "fleeting")
            answer = await copy(media.url, name, 2)
            await asyncio.gather(gate.wait(), first)
            if b"NoSuchKey" in answer and not await asyncio.to_thread(code_of, media.read, name):
                break
        else:
            return
    pytest.fail("The copy took effect after its client was told NoSuchKey.")


@pytest.mark.parametrize("first", ["put_object", "copy_object", "complete_multipart_upload"])
async def test_a_call_whose_client_has_hung_up_replaces_no_later_put(app, media, monkeypatch, first):
    config, store, name = load_config(app.path_of("east")), Operations._store, f"abandoned-{first}"
    begun, freed, ended = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def store_late(*arguments, **options):
        begun.set()
        await freed.wait()
        try:
            return await store(*arguments, **options)
        finally:
            ended.set()

    def abandon(url):
        keys = gateways.ACCESS_KEY, gateways.secret_key(app.lab)
        options = {"Body": b"abandoned"} if first == "put_object" else {"CopySource": "media/abandoned"}
        if first == "complete_multipart_upload":
            options = begin_upload(Bucket(app.lab, url, "media", keys), name, [b"abandoned"])
        with contextlib.suppress(ReadTimeoutError, ClientError):
            getattr(Bucket(app.lab, url, "media", keys, tries=1, read_timeout=1), first)(name, **options)

    await asyncio.to_thread(media.put_object, "abandoned", Body=b"abandoned")
    monkeypatch.setattr(Operations, "_store", store_late)
    async with process._guarding(config, "east") as (site, _, opened):
        await (
            runner := web.ServerRunner(web.Server(Service(Operations(site, opened), Signatures(config)).answer))
        ).setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        while not begun.is_set():
            await asyncio.to_thread(abandon, "http://{}:{}".format(*runner.addresses[0]))
        await asyncio.to_thread(media.put_object, name, Body=b"later")
        freed.set()
        await ended.wait()
        await runner.cleanup()
    assert await asyncio.to_thread(media.read, name) == b"later"


def test_a_resent_completion_is_answered_by_a_gateway_that_never_had_the_upload(app, media):
    upload = begin_upload(media, "completed", [b"completed"])
    first = media.complete_multipart_upload("completed", **upload)
    assert first["Location"] == f"{media.url}/media/completed"
    app.switch()
    try:
        again = through_gateway(app.lab, "west").complete_multipart_upload
        assert again("completed", **upload)["ETag"] == first["ETag"]
        upload["MultipartUpload"]["Parts"][0]["ETag"] = 32 * "0"
        assert code_of(again, "completed", **upload) == "NoSuchUpload"
    finally:
        app.switch()


@pytest.mark.parametrize("is_slow", [False, True])
async def test_an_upload_that_another_gateway_has_refused_stays_refused(app, media, monkeypatch, is_slow):
    """A slow refusal comes inside a 200, which boto3 gives as a 500 with the gateway's own code."""
    config, name = load_config(app.path_of("east")), f"misrouted-{is_slow}"
    monkeypatch.setattr("siteswitch.frontends.gateway.s3.operations._SILENT_S", 0.0001 if is_slow else 60)
    upload = await asyncio.to_thread(begin_upload, media, name, [b"misrouted"])
    async with (
        process._guarding(config, "east") as (site, _, opened),
        RawTestServer(Service(Operations(site, opened), Signatures(config)).answer) as wrong,
    ):
        await opened.wait_readable(30)
        keys = gateways.ACCESS_KEY, gateways.secret_key(app.lab)
        other = Bucket(app.lab, f"http://{wrong.host}:{wrong.port}", "media", keys)
        with pytest.raises(ClientError, match="NoSuchUpload") as refusal:
            await asyncio.to_thread(other.complete_multipart_upload, name, **upload)
    assert refusal.value.response["ResponseMetadata"]["HTTPStatusCode"] == (500 if is_slow else 404)
    assert await asyncio.to_thread(code_of, media.complete_multipart_upload, name, **upload) == "PreconditionFailed"
    assert await asyncio.to_thread(code_of, media.read, name) == "NoSuchKey"
    await asyncio.to_thread(lambda: media.complete_multipart_upload(name, **begin_upload(media, name, [b"again"])))
    assert await asyncio.to_thread(media.read, name) == b"again"


@pytest.mark.parametrize("type_", ["FULL_OBJECT", "COMPOSITE"])
def test_a_completion_matches_every_checksum_that_it_gives(media, type_):
    def complete(parts, **whole):
        impatient = through_gateway(media.lab, "east", tries=1).complete_multipart_upload
        order = upload | whole | {"MultipartUpload": {"Parts": parts}}
        answer = lambda: (code := code_of(impatient, type_, **order)) != "ServiceUnavailable" and [code]  # noqa: E731
        return wait_for(media.lab.folder, "an answer", answer)[0]

    upload = begin_upload(media, type_, [b"one", b"two"], ChecksumAlgorithm="CRC32", ChecksumType=type_)
    one, two = upload["MultipartUpload"]["Parts"]
    of_parts = crc32(base64.b64decode(crc32(b"one")) + base64.b64decode(crc32(b"two"))) + "-2"
    right = crc32(b"onetwo") if type_ == "FULL_OBJECT" else of_parts
    assert complete([one], ChecksumCRC32=right) == "BadDigest"
    assert complete([one, two | {"ChecksumCRC32": crc32(b"other")}]) == "BadDigest"
    assert code_of(media.read, type_) == "NoSuchKey"
    assert complete([one, two | {"ChecksumCRC32": crc32(b"two")}], ChecksumCRC32=right) is None
    assert (media.read(type_, PartNumber=1), media.head_object(type_, PartNumber=1)["PartsCount"]) == (b"onetwo", 1)
    assert code_of(media.read, type_, PartNumber=2) == "InvalidPartNumber"


@pytest.mark.parametrize("seed", range(2))
def test_one_client_gets_the_answers_that_garage_gives(app, media, seed):
    verbs = random.Random(seed).choices(PLAIN, k=25)
    ours, theirs = (
        [Call(verb, str(n)).send(bucket, f"compared/{seed}") for n, verb in enumerate([*verbs, "delete"])]
        for bucket in (media, in_store(app.lab, "east", "uploads"))
    )
    assert [call.answer for call in ours] == [call.answer for call in theirs]
    assert has_an_order(theirs)
    stale = Call("get", "", answer=(str(verbs.index("put")), None), start=theirs[-1].end + 1, end=theirs[-1].end + 2)
    assert not has_an_order([*theirs, stale])


@pytest.mark.parametrize("seed", [*range(3), *(pytest.param(seed, marks=pytest.mark.long) for seed in range(3, 40))])
def test_some_order_explains_the_answers_to_clients_that_race_and_resend(app, media, seed):
    def client(number):
        dice, bucket = random.Random(f"{seed} {number}"), through_gateway(app.lab, "east")
        calls, seen = [], ""

        def miss_the_answer(attempts, **_):
            return 0 if attempts == 1 and is_missed else None

        bucket.client.meta.events.register_first("needs-retry.s3", miss_the_answer)
        for n in range(12):
            call, is_missed = Call(dice.choice(PLAIN + CONDITIONAL), f"{number}.{n}", seen), dice.random() < 0.3
            calls.append(call.send(bucket, f"ordered/{seed}"))
            seen = call.answer[0] if isinstance(call.answer, tuple) else call.mark
        return calls

    with ThreadPoolExecutor(4) as threads:
        calls = [call for own in threads.map(client, range(4)) for call in own]
    assert sum(call.answer == UNKNOWN for call in calls) < 5
    assert has_an_order(calls), "\n".join(map(str, sorted(calls, key=lambda call: call.start)))


async def test_a_put_is_dated_no_earlier_than_a_file_from_a_fast_clock(app, media):
    body, ahead = Payload(b"early"), int(time.time()) + 3600
    async with app.guard("east") as opened:
        await opened.put("media", "ahead", data=Description(body.digest, '"1"', ahead).data(), body=body)
    media.put_object("ahead", Body=b"later")
    assert media.head_object("ahead")["LastModified"].timestamp() >= ahead
    assert media.read("ahead") == b"later"


async def test_a_put_is_dated_no_earlier_than_one_from_a_fast_clock_that_commits_beside_it(app, media, monkeypatch):
    """Both look at the key before either commits. A busy site may have one try again, so there are several rounds."""
    look, gates = waves.dated, []

    async def look_and_wait(*arguments):
        put = await look(*arguments)
        if gates:
            await gates.pop().wait()
        return put

    async def put(opened, name, ahead_s):
        async def attempt():
            with contextlib.suppress(OutcomeUnknown):
                return await opened.put("media", name, data=data, body=body, dated=True)

        body = Payload(b"%d" % ahead_s)
        data = Description(body.digest, f'"{ahead_s}"', int(time.time()) + ahead_s).data()
        await app.until(attempt)

    async def dates_served(name):
        puts, dates = [], []
        async with app.guard("east") as fast, app.guard("east") as true:
            for opened, ahead_s in ((fast, 3600), (true, 0)):
                gates.append(gate := asyncio.Barrier(2))
                puts.append((gate, await held(gate, put(opened, name, ahead_s))))
            for gate, task in puts:
                await asyncio.gather(gate.wait(), task)
                dates.append((await asyncio.to_thread(media.head_object, name))["LastModified"])
        return dates

    monkeypatch.setattr(waves, "dated", look_and_wait)
    for n in range(10):
        first, second = await dates_served(f"skewed-{n}")
        if second < first:
            pytest.fail(f"The date went back from {first} to {second}.")


def test_a_put_that_waited_for_the_store_gets_no_older_date(app, media):
    def put(name, body):
        media.put_object(name, Body=body)
        return name, media.head_object(name)["LastModified"]

    with ThreadPoolExecutor(20) as threads:
        app.lab.pause("east-blobs-0")
        puts = []
        for second in range(4):
            puts += [threads.submit(put, f"dated/{n}", b"%d" % second * 400_000) for n in range(5)]
            time.sleep(1.05)
        app.lab.resume("east-blobs-0")
    assert all(media.head_object(name)["LastModified"] >= seen for name, seen in (put.result() for put in puts))


def test_an_adopted_file_keeps_its_redirect(media):
    assert media.head_object("old/large").get("WebsiteRedirectLocation") == "/elsewhere"


def test_a_redirect_is_stored_and_not_copied(media):
    media.put_object("moved", Body=b"", WebsiteRedirectLocation="/new")
    media.copy_object("moved too", CopySource="media/moved")
    assert [media.head_object(name).get("WebsiteRedirectLocation") for name in ("moved", "moved too")] == ["/new", None]
    assert code_of(media.put_object, "moved", Body=b"", WebsiteRedirectLocation="nope") == "InvalidRedirectLocation"


def test_a_file_gives_the_checksum_of_its_upload_when_asked(media):
    def sha256(body):
        return base64.b64encode(hashlib.sha256(body).digest()).decode()

    def checksum(name, **options):
        return media.head_object(name, ChecksumMode="ENABLED", **options).get("ChecksumSHA256")

    media.put_object("summed", Body=b"whole", ChecksumAlgorithm="SHA256")
    copied = media.copy_object("summed too", CopySource="media/summed")
    assert copied["CopyObjectResult"]["ChecksumSHA256"] == sha256(b"whole")
    assert checksum("summed") == checksum("summed too") == sha256(b"whole")
    assert checksum("summed", Range="bytes=0-1") is None
    media.complete_multipart_upload("summed", **begin_upload(media, "summed", [b"a", b"b"], ChecksumAlgorithm="SHA256"))
    assert checksum("summed") == sha256(hashlib.sha256(b"a").digest() + hashlib.sha256(b"b").digest()) + "-2"


def test_a_put_of_a_range_changes_nothing(app, media):
    url = f"{media.url}/media/old/small"
    headers, _ = sign(app.lab, "PUT", url, "UNSIGNED-PAYLOAD", {"Content-Range": "bytes 3-6/7"})
    assert (send(app.lab, "PUT", url, headers, b"tail")[0], media.read("old/small")) == (501, b"old")


def test_a_presigned_signature_is_refused_in_a_header(app, media):
    url = through_gateway(app.lab, "east", signature_version="s3v4").presign("get_object", "old/small", seconds=0)
    given = dict(parse_qsl(urlsplit(url).query))
    proof = ", ".join(f"{name}={given[f'X-Amz-{name}']}" for name in ("Credential", "SignedHeaders", "Signature"))
    headers = {"Authorization": f"AWS4-HMAC-SHA256 {proof}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    assert send(app.lab, "GET", url.partition("&X-Amz-Signature")[0], headers)[0] == 403


def test_a_range_reads_only_its_blocks_and_a_bad_block_is_never_sent(app, media):
    body = LARGE[: 3 * BLOCK_BYTES]
    app.lab.stall("blobs")
    media.put_object("rotten", Body=body)
    store = in_store(app.lab, "east")
    for name in store.names(Prefix="v1/media/rotten.")[0]:
        store.put_object(name, Body=body[:-1] + bytes([body[-1] ^ 1]))
    assert media.read("rotten", Range=f"bytes=9-{2 * BLOCK_BYTES - 1}") == body[9 : 2 * BLOCK_BYTES]
    impatient = through_gateway(app.lab, "east", tries=1)
    assert code_of(impatient.read, "rotten", Range="bytes=-9") == "ServiceUnavailable"
    with pytest.raises((ResponseStreamingError, IncompleteReadError)):
        media.read("rotten")
    media.delete_object("rotten")


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_presigned_url_allows_only_what_was_signed(app, media, version):
    lab, signer = app.lab, through_gateway(app.lab, "east", signature_version=version)
    put = signer.presign("put_object", "shared é", Metadata={"by": "ada"})
    get = signer.presign("get_object", "shared é", ResponseContentDisposition='attachment; filename="a b"')
    signed = {"x-amz-meta-by": "ada"}
    assert send(lab, "PUT", put, signed, b"shared")[0] == 200
    refused = [
        ("PUT", put, signed | {"x-amz-copy-source": "media/old/small"}),
        ("PUT", put + "&x-amz-copy-source=media/old/small", signed),
        ("PUT", put + "&uploadId=1&partNumber=1", signed),
        ("DELETE", get),
        ("GET", get.replace("shared%20%C3%A9", "old/small")),
        ("GET", get.replace("shared%20%C3%A9", "")),
        ("GET", get.replace("Expires=", "Expires=1")),
        ("GET", get + "&response-content-type=text/html"),
        ("GET", get.partition("?")[0]),
        ("GET", signer.presign("get_object", "shared é", seconds=0)),
    ]
    assert [send(lab, *request)[0] for request in refused] == [403] * len(refused)
    checksum = base64.b64encode(hashlib.sha256(b"meant").digest()).decode()
    exact = signer.presign("put_object", "shared é", ChecksumSHA256=checksum)
    assert send(lab, "PUT", exact, {"x-amz-checksum-sha256": checksum} if version == "s3v4" else {}, b"other")[0] == 400
    assert send(lab, "GET", get) == (200, b"shared")


def test_a_wrong_key_time_or_body_stores_nothing(app, media, monkeypatch):
    lab, url = app.lab, f"{media.url}/media/forged"
    wrong = {"InvalidAccessKeyId": ("other", gateways.secret_key(lab)), "SignatureDoesNotMatch": ("lab", "other")}
    for code, keys in wrong.items():
        assert code_of(through_gateway(lab, "east", keys).put_object, "forged", Body=b"x") == code
    assert send(lab, "PUT", url, sign(lab, "PUT", url, hashlib.sha256(b"meant").hexdigest())[0], b"other")[0] == 400
    for checksum in ("ContentMD5", "ChecksumCRC32", "ChecksumCRC32C", "ChecksumCRC64NVME", "ChecksumSHA256"):
        assert (
            code_of(through_gateway(lab, "east", tries=1).put_object, "forged", Body=b"x", **{checksum: "AAAAAA=="})
            == "BadDigest"
        )
    headers, chunk = sign(lab, "PUT", url, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", {"x-amz-decoded-content-length": "6"})
    one, two, end = chunk(b"one"), chunk(b"two"), chunk(b"")
    bodies = {two + one + end: 403, one.replace(b"one", b"1ne") + two + end: 403, one + two: 400, b"x" * 999: 400}
    assert {body: send(lab, "PUT", url, headers, body)[0] for body in bodies} == bodies
    too_large = sign(lab, "PUT", url, "UNSIGNED-PAYLOAD", {"Content-Length": str(2 << 30)})[0]
    assert b"EntityTooLarge" in send(lab, "PUT", url, too_large)[1]
    with monkeypatch.context() as patch:
        patch.setattr(auth, "get_current_datetime", lambda: datetime.now(UTC) - timedelta(minutes=16))
        assert code_of(media.put_object, "forged", Body=b"x") == "RequestTimeTooSkewed"
    assert code_of(media.read, "forged") == "NoSuchKey"
    assert (send(lab, "PUT", url, headers, one + two + end)[0], media.read("forged")) == (200, b"onetwo")
    for checksum, check_value in {"ChecksumCRC32C": "e3069283", "ChecksumCRC64NVME": "ae8b14860a799888"}.items():
        media.put_object(
            "forged", Body=b"123456789", **{checksum: base64.b64encode(bytes.fromhex(check_value)).decode()}
        )


def test_what_is_not_supported_changes_nothing(media):
    media.put_object("kept", Body=b"kept")
    assert {
        code_of(media.put_object_acl, "kept", ACL="private"),
        code_of(media.put_object_tagging, "kept", Tagging={"TagSet": []}),
        code_of(media.delete_object_tagging, "kept"),
        code_of(media.delete_object, "kept", VersionId="1"),
        code_of(media.delete_objects, Delete={"Objects": [{"Key": "kept", "VersionId": "1"}]}),
        code_of(media.put_object, "kept", ACL="public-read"),
        code_of(media.put_object, "kept", ServerSideEncryption="AES256"),
        code_of(media.put_object, "kept", WriteOffsetBytes=4),
        code_of(media.list_object_versions),
        code_of(media.delete_bucket),
    } == {"NotImplemented"}
    assert media.read("kept") == b"kept"
    assert code_of(media.put_object, "n" * 256) == "KeyTooLongError"
    assert code_of(media.client.create_bucket, Bucket="other") == "NoSuchBucket"


def test_rclone_syncs_a_folder_both_ways(app, media, tmp_path):
    def rclone(*arguments):
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": media.url, "UPLOAD_CUTOFF": "5M"}
        remote |= {"ACCESS_KEY_ID": gateways.ACCESS_KEY, "SECRET_ACCESS_KEY": gateways.secret_key(app.lab)}
        environment = {f"RCLONE_CONFIG_SITE_{name}": value for name, value in remote.items()}
        environment |= {"AWS_EC2_METADATA_DISABLED": "true", "HOME": str(tmp_path)}
        subprocess.run([program("rclone"), f"--config={os.devnull}", *arguments], env=environment, check=True)

    def files_in(folder):
        files = (path for path in folder.rglob("*") if path.is_file())
        return {path.relative_to(folder): (path.read_bytes(), path.stat().st_mtime_ns) for path in files}

    (tmp_path / "sent/a b").mkdir(parents=True)
    for name, body in {"empty": b"", "doomed": b"x", "a b/é+%.txt": b"words", "a b/large": LARGE}.items():
        (tmp_path / "sent" / name).write_bytes(body)
    rclone("sync", tmp_path / "sent", "site:media/first")
    (tmp_path / "sent/doomed").unlink()
    os.utime(tmp_path / "sent/a b/large", (1, 1))
    rclone("sync", tmp_path / "sent", "site:media/first")
    rclone("move", "site:media/first", "site:media/second")
    rclone("sync", "site:media/second", tmp_path / "received")
    assert files_in(tmp_path / "received") == files_in(tmp_path / "sent")
    assert media.names(Prefix="first") == ([], [])


def test_a_lost_file_is_unavailable_and_so_is_a_listing_that_would_omit_it(app, media):
    west, impatient = through_gateway(app.lab, "west"), through_gateway(app.lab, "west", tries=1)
    assert code_of(impatient.put_object, "moved/refused", Body=b"refused") == "ServiceUnavailable"
    media.put_object("moved/deleted", Body=b"deleted")
    app.must("audit")
    for store in ("rows", "blobs"):
        app.lab.stall(store)
    for name in ("moved/lost", "moved/lost and deleted"):
        media.put_object(name, Body=b"lost", ContentType="text/x-lost", Metadata={"by": "ada"})
    media.delete_object("moved/deleted")
    for other in ("west", "witness"):
        app.lab.cut("east", other)
    app.fail_over()
    assert code_of(west.read, "moved/deleted") == "NoSuchKey"
    assert west.names(Prefix="old/")[0] == ["old/large", "old/small"]
    assert code_of(impatient.read, "moved/lost") == "ServiceUnavailable"
    assert code_of(impatient.names, Prefix="moved/") == "ServiceUnavailable"
    cut_off = through_gateway(app.lab, "east", tries=1)
    assert (
        wait_for(app.lab.folder, "a lease to end", lambda: code_of(cut_off.read, "old/small")) == "ServiceUnavailable"
    )
    west.delete_object("moved/lost and deleted")
    west.put_object("moved/new", Body=b"new")
    west.client.upload_fileobj(io.BytesIO(LARGE), "media", "moved/parted")
    app.lab.heal()
    for store in ("rows", "blobs"):
        app.lab.unstall(store)
    app.rejoin()
    app.must("conflicts", "resolve", "media", "moved/lost and deleted", "--keep", "current")
    app.switch()
    for bucket in (media, west):
        files = {name: bucket.read(name) for name in bucket.names(Prefix="moved/")[0]}
        assert files == {"moved/lost": b"lost", "moved/new": b"new", "moved/parted": LARGE}
    assert "ContentEncoding" not in media.head_object("moved/new")


def test_stranded_bytes_that_are_kept_get_a_later_date(app, media):
    west = through_gateway(app.lab, "west")
    app.lab.stall("rows")
    media.put_object("prices", Body=b"stranded")
    for other in ("west", "witness"):
        app.lab.cut("east", other)
    app.fail_over()
    west.put_object("prices", Body=b"discarded")
    held = west.head_object("prices")["LastModified"]
    app.lab.heal()
    app.lab.unstall("rows")
    app.rejoin()
    app.must("conflicts", "resolve", "media", "prices", "--keep", "stranded")
    app.switch()
    assert media.read("prices", IfModifiedSince=held) == b"stranded"


def test_first_tries_change_files_after_an_incomplete_failover(app, media):
    app.lab.kill("witness")
    down = ("--confirm-down", "east", "--confirm-down", "witness", "--accept-missed-deletes")
    app.lab.kill("east")
    assert app.lab.run("failover", "--to", "west", "--via", "west", *down)[1]["writer"] == "west"
    app.writer, west = "west", through_gateway(app.lab, "west")
    app.lab.start("witness")
    try:
        wait_for(app.lab.folder, "a delete", lambda: not code_of(west.delete_object, "sitemap"))
        for body in (b"first", b"second"):
            west.put_object("sitemap", Body=body)
        west.copy_object("sitemap", CopySource="media/old/small")
        west.complete_multipart_upload("sitemap", **begin_upload(west, "sitemap", [b"last"]))
    finally:
        app.lab.heal()
        app.lab.start("east")
        app.rejoin()
        app.switch()
    assert media.read("sitemap") == b"last"


def test_a_file_goes_back_to_the_old_bucket_with_its_headers(app, media):
    with ThreadPoolExecutor(10) as threads:
        list(threads.map(media.delete_object, media.names(Prefix="tree/")[0]))
    media.put_object("returned", Body=b"returned", ContentType="text/x-returned", Metadata={"by": "ada"})
    app.must("adopt", "--remove")
    found = in_store(app.lab, "east", "uploads").head_object("returned")
    assert (found["ContentType"], found["Metadata"]) == ("text/x-returned", {"by": "ada"})


def test_a_removal_names_each_file_whose_headers_the_old_bucket_does_not_get(app, media):
    media.put_object("retyped", Body=b"same", ContentType="text/x-new")
    in_store(app.lab, "east", "uploads").put_object("retyped", Body=b"same", ContentType="text/x-old")
    media.put_object("spaced", Body=b"spaced", Metadata={"by": "two  blanks"})
    problems = " ".join(app.must("adopt", "--remove", outcome="needs_attention")["problems"])
    assert "such as 'retyped'. Both are left" in problems and "such as 'spaced'. A store may" in problems
