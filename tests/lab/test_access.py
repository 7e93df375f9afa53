"""Nobody gets into a store without the lab's secrets, and the harness reaches every store over TLS."""

import asyncio
import json
import shutil
import socket
import ssl
import urllib.request

import asyncpg
import psutil
import pytest
import trustme
from msgspec.structs import replace

from siteswitch.config import Secret
from siteswitch.stores.base import StoreError
from siteswitch.stores.connect import connect
from siteswitch_lab import http, processes
from siteswitch_lab.credentials import member_tls
from siteswitch_lab.lab import Lab
from siteswitch_lab.servers import server_for
from siteswitch_lab.waiting import wait_for

STORES = ("rows", "content", "blobs", "cache")


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lab with spaces")
    with Lab.up(folder, size="ha", store_tls=True, web=1, pages=5, media=5) as lab:
        yield lab
    for part in ("data", "copies"):
        shutil.rmtree(folder / part)


def ask(lab, site, path, body=None):
    headers = {"Accept": "application/json", "Content-Type": "application/json"}
    request = urllib.request.Request(f"{lab.urls(site)[0]}/{path}", body, headers, method="PUT" if body else "GET")
    return wait_for(lab.folder, f"{path} at {site}", lambda: [http.get(request)], seconds=120)[0]


async def answers(place, store):
    site = connect(place)
    try:
        if store == "rows":
            await site.rows[0].marks()
        else:
            await (site.caches[0].get([]) if store == "cache" else site.bodies[store].beacon())
    except StoreError:
        return False
    finally:
        await site.close()
    return True


def changed(place, store, **changes):
    if store == "rows":
        return replace(place, rows=[replace(place.rows[0], **changes)])
    return replace(place, **{store: replace(getattr(place, store), **changes)})


def with_query(place, query):
    return changed(place, "rows", primary=f"{place.rows[0].primary.partition('?')[0]}?{query}")


async def test_a_site_whose_stores_speak_only_tls_is_written_copied_and_moved(lab):
    ask(lab, "east", "media/Sealed", b"bytes" * 10_000)
    ask(lab, "east", "pages/Sealed", json.dumps({"text": "in transit", "media": ["Sealed"]}).encode())
    wait_for(lab.folder, "a switch", lambda: lab.run("switch", "--to", "west")[1]["outcome"] == "done", seconds=120)
    assert json.loads(ask(lab, "west", "pages/Sealed"))["text"] == "in transit"
    assert ask(lab, "west", "media/Sealed") == b"bytes" * 10_000

    shard = lab.config().places["east"].rows[0]
    connection = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    try:
        query = "SELECT count(*) FROM pg_stat_replication JOIN pg_stat_ssl USING (pid) WHERE ssl AND state <> 'startup'"
        async with asyncio.timeout(120):
            while await connection.fetchval(query) < 2:  # Its replica, and the other site.
                await asyncio.sleep(0.2)
    finally:
        await connection.close()


@pytest.mark.parametrize("store", STORES)
async def test_a_store_answers_only_over_tls_and_with_its_password(lab, store, tmp_path, eventually):
    place, strangers = lab.config().places["east"], tmp_path / "strangers.pem"
    trustme.CA().cert_pem.write_to_path(strangers)
    if store == "rows":
        plain = with_query(place, "sslmode=disable")
        distrusting = with_query(place, f"sslmode=verify-full&sslrootcert={strangers}")
    else:
        endpoints = {"endpoints": [url.replace("https:", "http:") for url in place.blobs.endpoints]}
        plain = changed(place, store, ca_file=None, **(endpoints if store == "blobs" else {}))
        distrusting = changed(place, store, ca_file=strangers)
    guessing = changed(place, store, **{"secret_key" if store == "blobs" else "password": Secret("0" * 64)})
    assert await eventually(lambda: answers(place, store))
    assert await asyncio.gather(*(answers(wrong, store) for wrong in (plain, distrusting, guessing))) == [False] * 3


async def test_the_account_that_cassandra_comes_with_is_closed(lab):
    place = changed(lab.config().places["west"], "content", user="cassandra", password=Secret("cassandra"))
    assert not await answers(place, "content")


@pytest.mark.parametrize(
    ("role", "service"), [("content", "internode"), ("rows", "patroni"), ("etcd", "main"), ("etcd", "peer")]
)
def test_a_port_for_members_takes_only_the_labs_certificate(lab, role, service):
    node = lab.nodes("east", role)[0]

    def admitted(tls):
        """In TLS 1.3 a client hears that it was refused only when it reads."""
        with tls.wrap_socket(
            socket.create_connection((node.host, node.port(service))), server_hostname=node.host
        ) as link:
            link.settimeout(3)
            try:
                return bool(link.recv(1))
            except TimeoutError:
                return True
            except OSError:
                return False

    anonymous, stranger = (ssl.create_default_context(cafile=lab.folder.ca_file) for _ in range(2))
    trustme.CA().issue_cert("siteswitch", node.host).configure_cert(stranger)
    assert [admitted(tls) for tls in (member_tls(lab.folder), anonymous, stranger)] == [True, False, False]


def test_garages_administration_takes_a_token(lab):
    admin = f"http://{lab.nodes('east', 'blobs')[0].at('admin')}"
    for path in ("v2/ListKeys", "v2/GetClusterStatus", "metrics"):
        with pytest.raises(OSError, match=r"HTTP 40[13]"):
            http.get(f"{admin}/{path}")
    assert http.call(f"{admin}/v2/ListKeys", token=lab.folder.secret("blobs-admin"))


def members(lab, node):
    return processes.family(server_for(lab.folder, node).roots())


def test_nodes_listen_on_their_own_addresses_and_ports_alone(lab):
    """So Cassandra has no JMX port."""
    owners = {pid: node for node in lab.nodes() for pid in members(lab, node)}
    listening = [(owners[c.pid], c.laddr) for c in psutil.net_connections() if c.status == "LISTEN" and c.pid in owners]
    assert {node for node, _ in listening} == set(lab.nodes())
    assert not [(node.name, at) for node, at in listening if at.ip != node.host or not 13_000 <= at.port < 16_384]
    assert len([at for node, at in listening if node.name == "east-content-0"]) == 2


def test_no_secret_of_a_whole_lab_shows_in_arguments_logs_or_a_file_that_others_can_read(lab):
    folder = lab.folder
    public = ("ca.pem", "node.pem", "blobs-key")
    values = [path.read_bytes() for path in folder.secrets.iterdir() if path.name not in public]
    shown = [" ".join(process.info["cmdline"] or []).encode() for process in psutil.process_iter(["cmdline"])]
    shown += [path.read_bytes() for path in (*folder.logs.iterdir(), *folder.path.iterdir()) if path.is_file()]
    assert not [text[:80] for text in shown for value in values if value in text]
    assert {path.stat().st_mode & 0o077 for path in folder.path.iterdir() if path.is_dir()} == {0}
