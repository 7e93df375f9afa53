"""Which objects of an adopted bucket count as public. Of the stores at hand, only SeaweedFS keeps ACLs."""

from contextlib import aclosing

import boto3
import other_servers
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from botocore.config import Config

from siteswitch.config import BlobsConfig, Secret
from siteswitch.payload import Payload
from siteswitch.stores.adopted_bucket import ExactBucket


@pytest.mark.parametrize("anonymous", [True, False], ids=["served unsigned", "public access blocked"])
async def test_an_object_is_public_only_if_its_acl_says_so_and_it_is_served_unsigned(tmp_path, anonymous):
    with other_servers.seaweedfs(tmp_path, anonymous=anonymous) as config:
        session = boto3.Session("writer", config.secret_key.reveal(), region_name=config.region)
        client = session.client("s3", endpoint_url=config.endpoints[0], config=Config(proxies={}))
        for name, acl in (("shown é", "public-read"), ("members", "authenticated-read"), ("hidden", "private")):
            client.put_object(Bucket="media", Key=name, Body=b"same")
            client.put_object_acl(Bucket="media", Key=name, ACL=acl)
        async with aclosing(Closing(config, "media", acls=True)) as bucket, aclosing(Closing(config, "media")) as plain:
            found = {name: (await bucket.read(name))[0] for name in ("shown é", "members", "hidden")}
            assert [one.public for one in found.values()] == [anonymous, False, False]
            assert not (await plain.describe("shown é")).public
            listed = await bucket.find("shown é")
            assert not await bucket.has_new_headers(listed, [found["shown é"]])
            client.put_object_acl(Bucket="media", Key="shown é", ACL="private")
            assert await bucket.has_new_headers(listed, [found["shown é"]]) == anonymous


async def test_a_public_file_is_written_back_with_its_acl():
    """SeaweedFS ignores the ACL of a put."""
    seen = []

    async def handler(request):
        seen.append(request.headers.get("x-amz-acl"))
        await request.read()
        return web.Response()

    async with RawTestServer(handler) as server:
        config = BlobsConfig([f"http://{server.host}:{server.port}"], "media", "any", Secret("key"), Secret("secret"))
        async with aclosing(Closing(config, "media", acls=True)) as bucket:
            for public in (True, False):
                await bucket.write("a", Payload(b"a"), {}, public=public)
    assert seen == ["public-read", None]


class Closing(ExactBucket):
    aclose = ExactBucket.close
