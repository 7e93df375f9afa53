"""No number of slow clients takes a web process's memory, and it serves the others meanwhile."""

import http.client
import json
import resource
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import has_read_everything

MIB = 1 << 20
LARGE_TEXT = '"' * (2 * MIB - 100)
"""Its HTML is six times as long."""


@pytest.fixture(scope="module")
def relayed_lab(tmp_path_factory):
    with Lab.up(folder := tmp_path_factory.mktemp("lab"), pages=10, web=1, relays=2) as lab:
        yield lab
    shutil.rmtree(folder / "data")


class Web:
    def __init__(self, lab, stack):
        self._node, self._stack = lab.nodes("east", "web")[0], stack
        self._process = Path(f"/proc/{lab.pid(self._node.name)}")

    def forget_peak(self):
        (self._process / "clear_refs").write_text("5")
        self._before = self._peak_mib()

    def growth_mib(self):
        return self._peak_mib() - self._before

    def _peak_mib(self):
        return int((self._process / "status").read_text().partition("VmHWM:")[2].split()[0]) >> 10

    def send(self, method, path, body=None):
        with closing(http.client.HTTPConnection(self._node.address, timeout=300)) as connection:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read()

    def wait_until_it_has_read_everything(self):
        """Until then, the stalled clients look to it like any other."""
        while not has_read_everything(self._node.host, self._node.port()):
            time.sleep(0.2)

    def stall(self, sent):
        """A client that sends this, and then neither sends nor reads. The server may cut it off."""
        client = self._stack.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((self._node.host, self._node.port()))
        with suppress(ConnectionError):
            client.sendall(sent)
        return client


@pytest.fixture
def web(relayed_lab):
    with ExitStack() as stack:
        yield Web(relayed_lab, stack)


def test_clients_that_stop_reading_large_pages(web):
    for number in range(15):
        assert web.send("PUT", f"/pages/Large-{number}", json.dumps({"text": LARGE_TEXT}))[0] == 201
    web.forget_peak()
    clients = [web.stall(b"GET /pages/Large-%d HTTP/1.1\r\nHost: x\r\n\r\n" % (number % 15)) for number in range(150)]
    assert {client.recv(12, socket.MSG_PEEK) for client in clients} == {b"HTTP/1.1 200"}
    assert web.send("GET", "/pages/Large-0")[1].count(b"&quot;") == len(LARGE_TEXT)
    assert web.growth_mib() < 400


@pytest.mark.parametrize(
    ("count", "sent"),
    [
        (
            800,
            b"GET /pages/Page-0 HTTP/1.1\r\nHost: x\r\n"
            + b"".join(b"X-%d: %b\r\n" % (n, b"y" * 8000) for n in range(120)),
        ),
        (800, b"PUT /media/Half HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000\r\n\r\n" + bytes(MIB - 1000)),
        (80, b"PUT /pages/Half HTTP/1.1\r\nHost: x\r\nContent-Length: 12000000\r\n\r\n" + bytes(11 * MIB)),
        (3000, b"PUT /media/Half HTTP/1.1\r\nHost: x\r\nContent-Length: 200000\r\n\r\n" + bytes(150_000)),
    ],
    ids=["headers", "files", "edits", "small files"],
)
def test_clients_that_stop_sending(web, count, sent):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    web.forget_peak()
    for _ in range(count):
        web.stall(sent)
    web.wait_until_it_has_read_everything()
    assert web.send("PUT", "/media/Whole", bytes(3 * MIB))[0] in (200, 201)
    assert web.send("GET", "/pages/Page-0")[0] == 200
    assert web.growth_mib() < 288


def test_uploads_that_all_arrive_while_the_process_is_busy(web, relayed_lab):
    """It then finds them all at once, and no handler has yet taken or refused any."""
    sent = b"PUT /media/Half HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000\r\n\r\n" + bytes(MIB - 1000)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    clients = [web.stall(b"") for _ in range(1500)]
    assert web.send("GET", "/pages/Page-0")[0] == 200
    web.forget_peak()
    relayed_lab.pause(web._node.name)
    try:
        for client in clients:
            client.send(sent[: 400 << 10], socket.MSG_DONTWAIT)
    finally:
        relayed_lab.resume(web._node.name)
    web.wait_until_it_has_read_everything()
    assert web.growth_mib() < 288


def test_more_large_writes_at_once_than_a_frame_holds_all_succeed_at_a_site_with_relays(web):
    edit = json.dumps({"text": "word " * 400_000})
    with ThreadPoolExecutor(50) as pool:
        assert {status for status, _ in pool.map(lambda n: web.send("PUT", f"/pages/Wide-{n}", edit), range(50))} == {
            201
        }
        assert {status for status, _ in pool.map(lambda n: web.send("GET", f"/pages/Wide-{n}"), range(50))} == {200}


def test_idle_connections_keep_none_of_their_last_responses(web):
    assert web.send("PUT", "/media/Kept", bytes(MIB))[0] == 201
    web.forget_peak()
    with ExitStack() as stack:
        for _ in range(500):
            connection = stack.enter_context(closing(http.client.HTTPConnection(web._node.address, timeout=300)))
            connection.request("GET", "/media/Kept?ordinary")
            assert len(connection.getresponse().read()) == MIB
        assert web.growth_mib() < 288
