"""Buckets that would lose or keep data in silence, or that take no more."""

from contextlib import asynccontextmanager

import aiohttp
import other_servers
import pytest
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from siteswitch.config import Secret
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.http import put_to_s3


def configure(config, setting, body):
    address, keys = config.endpoints[0].removeprefix("http://"), (config.access_key, config.secret_key)
    signer = {"region": config.region, "key": keys[0].reveal(), "secret": keys[1].reveal()}
    put_to_s3(address, f"/{config.bucket}", f"{setting}=", body.encode(), **signer)


async def problems_of(config):
    return [f"{found.severity}: {found.problem}" for found in await S3Bodies(config).problems()]


@pytest.mark.parametrize(
    ("status", "prefix", "harmful"),
    [("Enabled", "", True), ("Enabled", "v1/media/", True), ("Enabled", "logs/", False), ("Disabled", "", False)],
)
async def test_a_rule_that_expires_the_harnesss_objects_is_a_problem(stores_lab, status, prefix, harmful):
    config = stores_lab.config().places["west"].blobs
    rule = "<LifecycleConfiguration><Rule><ID>tidy</ID><Status>{}</Status>{}</Rule></LifecycleConfiguration>"
    expiry = f"<Filter><Prefix>{prefix}</Prefix></Filter><Expiration><Days>30</Days></Expiration>"
    uploads = (
        "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
    )
    configure(config, "lifecycle", rule.format(status, expiry))
    try:
        expected = "warning: The lifecycle rule tidy expires objects, so files will vanish."
        assert await problems_of(config) == ([expected] if harmful else [])
    finally:
        configure(config, "lifecycle", rule.format("Enabled", uploads))
    assert await problems_of(config) == []


async def test_versioning_is_a_problem_even_when_suspended_or_unreadable(tmp_path):
    with other_servers.seaweedfs(tmp_path) as config:
        assert await problems_of(config) == []
        for status in ("Enabled", "Suspended"):
            configure(
                config, "versioning", f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
            )
            [found] = await problems_of(config)
            assert f"Versioning is {status.lower()}" in found
        assert await problems_of(replace(config, secret_key=Secret("wrong")))


@asynccontextmanager
async def denying(config, port, denied, largest=1 << 30):
    """The real bucket, behind a front that refuses what a narrow policy makes Amazon's refuse."""

    async def forward(request):
        if (request.content_length or 0) > largest:
            return web.Response(status=413)
        url = URL(config.endpoints[0] + request.raw_path, encoded=True)
        async with aiohttp.request(
            request.method, url, headers=request.headers, data=await request.content.read()
        ) as answer:
            if denied(request, answer):
                return web.Response(status=403, text="<Error><Code>AccessDenied</Code></Error>")
            return web.Response(status=answer.status, body=await answer.read())

    runner = web.ServerRunner(web.Server(forward))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    yield replace(config, endpoints=[f"http://127.0.0.1:{port}"])
    await runner.cleanup()


async def test_a_missing_key_that_gives_403_blocks_the_site(stores_lab, unused_tcp_port):
    config = stores_lab.config().places["west"].blobs
    async with denying(config, unused_tcp_port, lambda _, answer: answer.status == 404) as narrow:
        [found] = await problems_of(narrow)
    assert found.startswith("blocker") and "403 for a missing key" in found


async def test_a_proxy_that_refuses_large_requests_blocks_the_site(stores_lab, unused_tcp_port):
    config = stores_lab.config().places["west"].blobs
    async with denying(config, unused_tcp_port, lambda *_: False, largest=1 << 20) as narrow:
        [found] = await problems_of(narrow)
    assert found.startswith("blocker") and "refuses a request of 8 MiB" in found


async def test_a_setting_that_cannot_be_read_has_not_passed(stores_lab, unused_tcp_port):
    config = stores_lab.config().places["west"].blobs
    async with denying(config, unused_tcp_port, lambda request, _: request.query) as narrow:
        found = await problems_of(narrow)
    assert len(found) == 2 and all("could not be checked: HTTP 403 AccessDenied" in line for line in found)


async def test_one_dead_endpoint_is_named_though_another_answers(stores_lab, unused_tcp_port):
    config, dead = stores_lab.config().places["west"].blobs, f"http://127.0.0.1:{unused_tcp_port}"
    [found] = await problems_of(replace(config, endpoints=[dead, *config.endpoints]))
    assert found.startswith(f"warning: The node {dead} does not serve")
