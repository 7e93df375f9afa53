"""haproxy-hold.cfg, before servers whose health checks never tell of the move."""

import json
import subprocess
import tempfile
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

DEPLOY = Path(__file__).parents[2] / "deploy"
SECRET = "sixteen-letters!"


class Web(BaseHTTPRequestHandler):
    def do_GET(self):
        """A check that never ends leaves the balancer's opinion as it is."""
        self.rfile.read()

    def do_DELETE(self):
        """A write that the fence overtakes."""
        self.server.under_way.set()
        self.server.fenced.wait(60)
        self.send_response(307)
        self.send_header("Location", f"http://other-site{self.path}")
        self.end_headers()

    def do_PUT(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(self.server.site.encode())


class Balancer:
    def __init__(self, url, socket, under_way, fenced):
        self._url, self._socket, self.under_way, self.fenced = url, socket, under_way, fenced

    def tell(self, when, writer="east", secret=SECRET, **order):
        order = {"type": "switch", "max_pause_s": 60.0} | order
        event = json.dumps({"when": when, "operation": "s1", "order": order, "writer": writer})
        options = ["--retry", "60", "--retry-delay", "1", "--retry-all-errors", "-o", "/dev/null", "-w", "%{http_code}"]
        command = ["curl", "-s", "--noproxy", "*", "--unix-socket", self._socket, f"http://localhost/{secret}"]
        return int(subprocess.check_output([*command, "-d", event, *options]))

    def write(self, method="PUT"):
        return subprocess.Popen(["curl", "-s", "-X", method, self._url], stdout=subprocess.PIPE, text=True)


@pytest.fixture
def balancer(haproxy, monkeypatch):
    monkeypatch.setenv("SITESWITCH_HOLD_SECRET", SECRET)
    with ExitStack() as stack:
        ports, under_way, fenced = {}, threading.Event(), threading.Event()
        for site in ("east", "west"):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Web))
            server.site, ports[site] = site, server.server_port
            server.under_way, server.fenced = under_way, fenced
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        socket = f"{stack.enter_context(tempfile.TemporaryDirectory(dir='/tmp'))}/hold"  # Its path must be short.

        def edit(text):
            text = (DEPLOY / "haproxy-hold.cfg").read_text().replace(":8081", f"unix@{socket}") + text
            text = text.replace("/etc/haproxy", str(DEPLOY)).replace("timeout check 1s", "timeout check 1h")
            for site, port in ports.items():
                text = text.replace(f"web-0.{site}.example.org:8000", f"127.0.0.1:{port}")
            return text.replace("PATCH DELETE\n", "PATCH DELETE\n    http-request lua.hold if writes\n")

        yield Balancer(haproxy("haproxy.cfg", edit), socket, under_way, fenced)


@pytest.mark.parametrize("redirected_first", [True, False])
def test_one_write_that_the_fence_overtook_sends_no_other_to_the_old_site(balancer, redirected_first):
    def redirect():
        balancer.fenced.set()
        overtaken.communicate(timeout=30)

    assert balancer.tell("resume") == 204  # It has started.
    overtaken = balancer.write("DELETE")
    assert balancer.under_way.wait(30)
    assert balancer.tell("pause") == 204
    if redirected_first:
        redirect()
    assert balancer.tell("resume", "west") == 204
    if not redirected_first:
        redirect()
    assert balancer.write().communicate(timeout=30)[0] == "west"


def test_writes_wait_and_then_go_to_the_site_that_the_hook_names(balancer):
    for site in ("west", "east"):
        assert balancer.tell("pause") == 204
        writes = [balancer.write() for _ in range(4)]
        with pytest.raises(subprocess.TimeoutExpired):
            writes[0].wait(0.5)
        assert balancer.tell("resume", site) == 204
        assert [write.communicate(timeout=30)[0] for write in writes] == [site] * 4


@pytest.mark.parametrize(
    ("options", "status"),
    [({"secret": "wrong"}, 403), ({"secret": ""}, 403), ({"type": "rehearse"}, 204), ({"max_pause_s": 0.5}, 204)],
)
def test_a_write_goes_on_though_nobody_releases_it(balancer, options, status):
    assert balancer.tell("pause", **options) == status
    assert balancer.write().communicate(timeout=30)[0] in ("east", "west")
