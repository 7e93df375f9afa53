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

    def restart(*files):
        running.close()
        (tmp_path / SOCKET).unlink(missing_ok=True)
        options = ["--port", "0", "--unixsocket", SOCKET, "--requirepass", PASSWORD, "--save", ""]
        server = running.enter_context(subprocess.Popen([program("valkey-server"), *files, *options]))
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


@pytest.mark.parametrize("save", ["CONFIG REWRITE", "ACL SAVE"])
async def test_a_user_that_was_saved_reads_nothing_from_an_old_snapshot(cache, restart, tmp_path, save):
    """Another deployment has a database of the same server."""
    (tmp_path / "users").write_text(f"user default on >{PASSWORD} ~* &* +@all\n")
    (file := tmp_path / "valkey.conf").write_text("aclfile users\n" if save == "ACL SAVE" else "")
    await asyncio.to_thread(restart, file)
    other = FencedCache("east", f"unix://:{PASSWORD}@/proc/self/cwd/{SOCKET}?db=2")
    for one in (cache, other):
        await one.empty_once("now")
    with client() as operator:
        operator.set("page", "deleted since")
        operator.save()
        operator.execute_command(save)
        for one in (other, cache) * 3:
            await one.empty_once("now")
            with client(cache.user) as application:
                application.delete("page")
        saves = operator.info("commandstats")[f"cmdstat_{save.lower().replace(' ', '|')}"]["calls"]
    await other.close()
    await asyncio.to_thread(restart, file)
    with client(cache.user) as application, client() as operator:
        assert operator.get("page") == b"deleted since"
        with pytest.raises(redis.AuthenticationError):
            application.get("page")
        await cache.empty_once("now")
        assert application.get("page") is None
    assert saves == 2


async def test_a_save_that_the_gateway_may_not_repeat_is_named(cache, restart, tmp_path):
    (file := tmp_path / "valkey.conf").touch()
    await asyncio.to_thread(restart, file)
    await cache.empty_once("now")
    with client() as operator, client(cache.user) as application:
        operator.config_rewrite()
        operator.execute_command("ACL", "SETUSER", "default", "-config")
        for _ in range(2):
            await cache.empty_once("now")
        assert "file may have the user siteswitch-db1 on" in await cache.breach()
        assert application.get("page") is None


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
