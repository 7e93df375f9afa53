"""Files that anyone may read through the gateway, and its limit on their size.

The lab's store has no ACLs, so tests/stores/test_acls.py reads those of an old bucket.
"""

import contextlib
import hashlib
import random
import runpy
import tomllib
from unittest import mock
from urllib.parse import quote

import pytest
import tomli_w
from adoption.test_gateway_files import ADOPT, ON_LAB, Bucket, code_of, in_store, send, through_gateway
from aiohttp.test_utils import make_mocked_request
from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError

from siteswitch.adoption.command import files as adoption
from siteswitch.frontends.gateway.s3.calls import Call
from siteswitch.frontends.gateway.s3.documents import Error
from siteswitch.frontends.gateway.s3.operations import Operations
from siteswitch.frontends.gateway.s3.public import PublicReads
from siteswitch.guard import InvalidRequest, Missing, Payload
from siteswitch.guard.files import Files
from siteswitch.protocol.objects import Description
from siteswitch.protocol.originals import Original
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch_lab import gateways

LIMIT = 6 << 20


def configure(app, most_bytes):
    app.configure(ADOPT + gateways.settings(app.lab))
    for path in (app.path, *map(app.path_of, ("east", "west"))):
        table = tomllib.loads(path.read_text())
        table["kinds"]["media"] |= {"public_acls": True, "public_prefixes": ["open/"]}
        table["gateway"]["max_file_bytes"] = most_bytes
        path.write_text(tomli_w.dumps(table))


@pytest.fixture(scope="module", autouse=True)
def _old_bucket(app):
    runpy.run_path(str(ON_LAB))["_make_bucket"](app.lab)


@pytest.fixture
def media(app, request):
    configure(app, getattr(request, "param", LIMIT))
    with gateways.serving(app.lab, "east", app.path_of("east")):
        yield through_gateway(app.lab, "east")


def unsigned(media, name, method="GET", query="", **headers):
    return send(media.lab, method, f"{media.url}/media/{quote(name)}{query}", headers)


def test_only_a_public_file_is_served_with_no_signature(media):
    media.put_object("shown", Body=b"for all", ACL="public-read")
    etag = media.put_object("hidden", Body=b"secret")["ETag"]
    media.put_object("open/any", Body=b"by its name")
    assert unsigned(media, "shown") == unsigned(media, "shown", query="?v=3") == (200, b"for all")
    assert unsigned(media, "shown", Range="bytes=4-") == (206, b"all")
    assert unsigned(media, "shown", "HEAD") == (200, b"")
    assert (unsigned(media, "open/any"), unsigned(media, "open/absent")[0]) == ((200, b"by its name"), 404)
    denied = unsigned(media, "absent")
    assert denied[0] == 403
    for name, options in [
        ("hidden", {}),
        ("hidden", {"If-None-Match": etag}),
        ("hidden", {"If-Match": '"other"'}),
        ("hidden", {"Range": "bytes=99-"}),
        ("open/../hidden", {"method": "PUT"}),
        ("shown", {"method": "PUT"}),
        ("shown", {"method": "DELETE"}),
        ("shown", {"query": "?acl"}),
        ("shown", {"query": "?response-content-type=text/html"}),
        ("", {}),
        ("", {"query": "?list-type=2&prefix=open/"}),
    ]:
        assert unsigned(media, name, **options) == denied, (name, options)
    assert unsigned(media, "open/../hidden")[0] == 404
    assert media.read("shown") == b"for all"

    media.copy_object("copy", CopySource="media/shown")
    media.copy_object("hidden", CopySource="media/hidden", ACL="public-read")
    media.copy_object("shown", CopySource="media/shown", ACL="private")
    assert [unsigned(media, name) for name in ("copy", "shown", "hidden")] == [denied, denied, (200, b"secret")]
    assert code_of(media.put_object, "any", ACL="public-read-write") == "NotImplemented"

    for name, acl in (("parts", "public-read"), ("hidden parts", "private")):
        upload = {"UploadId": media.create_multipart_upload(name, ACL=acl)["UploadId"]}
        part = media.upload_part(name, PartNumber=1, Body=bytes(LIMIT), **upload)
        assert code_of(media.upload_part, name, PartNumber=2, Body=b"!", **upload) == "EntityTooLarge"
        media.complete_multipart_upload(
            name, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}, **upload
        )
    assert (unsigned(media, "parts"), unsigned(media, "hidden parts")) == ((200, bytes(LIMIT)), denied)
    assert code_of(media.put_object, "large", Body=bytes(LIMIT + 1)) == "EntityTooLarge"


def test_a_304_says_how_long_the_file_may_be_kept(media):
    kept = {"CacheControl": "no-store", "Expires": "Thu, 01 Jan 2015 00:00:00 GMT"}
    etag = media.put_object("open/logo", Body=b"bytes", **kept)["ETag"]
    with pytest.raises(ClientError, match="304") as raised:
        media.get_object("open/logo", IfNoneMatch=etag)
    sent = raised.value.response["ResponseMetadata"]["HTTPHeaders"]
    assert (sent["cache-control"], sent["expires"]) == tuple(kept.values())


async def test_no_put_through_the_guard_makes_a_file_public(app, media):
    body = Payload(b"bytes")
    async with app.guard() as opened:
        with pytest.raises(InvalidRequest, match="public"):
            await opened.put("media", "forged", data=Description(body.digest, '"1"', public=True).data(), body=body)


async def test_a_stranger_does_not_learn_of_a_private_file_that_has_lost_its_body(app, media):
    for name, acl in (("lost and shown", "public-read"), ("lost and hidden", "private")):
        media.put_object(name, Body=name.encode(), ACL=acl)
    async with app.guard() as opened:
        reads = PublicReads(Operations(opened._site, opened))
        await opened.wait_readable(30)
        with mock.patch.object(Files, "open", side_effect=Missing("It was lost.")):
            for name, error in (("lost and shown", Missing), ("lost and hidden", Error), ("lost at birth", Error)):
                with pytest.raises(error):
                    await reads.answer(Call.of(make_mocked_request("GET", f"/media/{quote(name)}")))


async def test_an_acl_that_old_code_withdraws_from_a_rewritten_file_is_named(app, media):
    """The bucket had it public when the gateway's client wrote it again."""
    media.put_object("contract", Body=b"signed", ACL="public-read")
    async with app.guard() as opened:
        head = (await opened._site.stores.heads([key := ("media", "contract")]))[key]
        files = adoption.Files.__new__(adoption.Files)
        files._job, files.kind = mock.Mock(site=opened._site), "media"
        for public in (True, False):
            found = Original('"1"', 1, await files.headers_to_write(head), public=public)
            files.bucket = mock.AsyncMock(**{"describe.return_value": found})
            assert await files.has_others_headers(mock.Mock(), mock.Mock(head=head)) is not public
            assert await files.contradicts(found, head) is not public


async def test_an_adopted_file_is_public_only_while_its_original_is(app, media, monkeypatch):
    """The test's own guard, which copies them, is told that one is public. `adopt` then asks the real bucket."""

    async def is_public(bucket, name, etag):
        return name == "old shown"

    monkeypatch.setattr(ExactBucket, "_is_public", is_public)
    async with app.guard() as opened:
        for name in (names := ("old shown", "old hidden")):
            in_store(app.lab, "east", "uploads").put_object(name, Body=b"old")
            await opened.get("media", name)
    for _ in ("from the stores", "from the cache"):
        assert [unsigned(media, name)[0] for name in names] == [200, 403]
    app.must("adopt")
    assert [unsigned(media, name)[0] for name in names] == [403, 403]


@pytest.mark.long
@pytest.mark.parametrize("media", [5 << 30], indirect=True)
def test_a_file_of_5_gib_reaches_the_other_site(app, media, tmp_path):
    app.must("adopt")
    with (path := tmp_path / "large").open("wb") as file:
        for offset in range(0, 5 << 30, 1 << 29):
            file.seek(offset + (1 << 29) - 8)
            file.write(offset.to_bytes(8))
    media.client.upload_file(str(path), "media", "large", Config=TransferConfig(multipart_chunksize=64 << 20))
    with gateways.serving(app.lab, "west", app.path_of("west"), tls=True):
        app.must("switch", "--to", "west", "--accept-untried")
        found = hashlib.sha256()
        for chunk in through_gateway(app.lab, "west").get_object("large")["Body"].iter_chunks(1 << 20):
            found.update(chunk)
    with path.open("rb") as file:
        assert found.digest() == hashlib.file_digest(file, "sha256").digest()


@contextlib.contextmanager
def plain_gateway(app, site):
    """With no TLS, at either site."""
    url = f"http://{gateways.host_of(app.lab, site)}:{gateways.S3_PORT}"
    with gateways.serving(app.lab, site, app.path_of(site)):
        yield Bucket(app.lab, url, "media", (gateways.ACCESS_KEY, gateways.secret_key(app.lab)))


def test_giving_up_a_lost_change_to_private_does_not_make_the_file_public_again(app):
    """It leaves the lab with one site, so it comes last. The file is too large for the journal to carry."""
    configure(app, LIMIT)
    app.must("adopt")
    lost, left, body = app.standby, app.writer, random.Random(1).randbytes(LIMIT)
    with plain_gateway(app, lost) as at_lost, plain_gateway(app, left) as at_left:
        at_left.put_object("withdrawn", Body=body, ACL="public-read")
        app.must("switch", "--to", lost, "--accept-untried")  # So that both sites have it.
        app.lab.cut(lost, left)
        at_lost.copy_object("withdrawn", CopySource="media/withdrawn", ACL="private")
        assert unsigned(at_lost, "withdrawn", "HEAD")[0] == 403
        app.lab.cut(lost, "witness")
        app.fail_over()
        assert app.report()["media", "withdrawn"]["finding"] == "lost"
        app.must("reconcile", "--give-up-on", lost)
        assert (unsigned(at_left, "withdrawn")[0], at_left.read("withdrawn") == body) == (403, True)
        assert app.report()["media", "withdrawn"]["note"].endswith("and made private")
