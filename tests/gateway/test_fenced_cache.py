"""A real cache that comes back from a snapshot serves the application nothing from it, however late the gateway is."""

import asyncio
import subprocess
import time
from contextlib import ExitStack

import pytest
import redis

from siteswitch.frontends.gateway.fenced_cache import FencedCache
from siteswitch_lab.binaries import program

pytestmark = pytest.mark.lab
SOCKET, PASSWORD = "node", "secret"


def client(user=None):
    return redis.Redis(unix_socket_path=SOCKET, username=user, password=PASSWORD, db=1, retry=None)


@pytest.fixture
def restart(tmp_path, monkeypatch):
    """Kills the server, if one runs, and starts another on the same disk."""

    def restart():
        running.close()
        (tmp_path / SOCKET).unlink(missing_ok=True)
        options = ["--port", "0", "--unixsocket", SOCKET, "--requirepass", PASSWORD, "--save", ""]
        server = running.enter_context(subprocess.Popen([program("valkey-server"), *options]))
        running.callback(server.kill)
        while server.poll() is None and not is_ready():
            time.sleep(0.02)

    def is_ready():
        try:
            with client() as node:
                return node.dbsize() >= 0
        except redis.ConnectionError:
            return False

    monkeypatch.chdir(tmp_path)
    with ExitStack() as running:
        restart()
        yield restart


@pytest.fixture
async def cache(restart):
    cache = FencedCache("east", f"unix://:{PASSWORD}@/proc/self/cwd/{SOCKET}?db=1")
    yield cache
    await cache.close()


@pytest.mark.parametrize("era", ["the snapshot's", "a later one"])
async def test_the_application_reads_nothing_from_an_old_snapshot(cache, restart, era):
    await cache.empty_once("the snapshot's")
    with client(cache.user) as application, client() as operator:
        application.set("page", "deleted since")
        operator.save()
        application.delete("page")
    await asyncio.to_thread(restart)
    with client(cache.user) as application, client() as operator:
        assert operator.get("page") == b"deleted since"
        with pytest.raises(redis.AuthenticationError):
            application.get("page")
        await cache.empty_once(era)
        assert application.getset("page", "new") is None
        await cache.empty_once(era)
        assert application.get("page") == b"new"


async def test_a_cache_that_could_not_be_emptied_stays_closed(cache):
    with client(cache.user) as application, client() as operator:
        operator.execute_command("ACL", "SETUSER", "default", "-flushdb")
        with pytest.raises(redis.ResponseError):
            await cache.empty_once("now")
        with pytest.raises(redis.AuthenticationError):
            application.get("page")


async def test_a_password_that_was_replaced_no_longer_opens_the_cache(cache):
    await cache.empty_once("now")
    with client() as operator:
        operator.config_set("requirepass", "another")
    restarted = FencedCache("east", f"unix://:another@/proc/self/cwd/{SOCKET}?db=1")
    await restarted.empty_once("now")
    await restarted.close()
    with client(cache.user) as application, pytest.raises(redis.AuthenticationError):
        application.get("page")


async def test_a_server_that_lets_no_user_be_made_is_emptied_and_named(cache):
    with client() as operator:
        operator.set("page", "old")
        operator.execute_command("ACL", "SETUSER", "default", "-acl")
        await cache.empty_once("now")
        assert not operator.exists("page")
        assert "may not make the user" in await cache.breach()
