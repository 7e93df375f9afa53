"""The real server in front of a scripted desk, for what a lab cannot give on demand: any answer, at any moment."""

import asyncio
import bisect
import json
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from contextlib import AsyncExitStack

import pytest
import trustme
from playwright.sync_api import sync_playwright

from siteswitch import api, config
from siteswitch.operations.conflicts import Side, Sides
from siteswitch.payload import Payload
from siteswitch.protocol.cases import Finding, SiteStatus, Status, StoreLag
from siteswitch.protocol.findings import as_lines
from siteswitch.protocol.operations import Failover, Operation, Step
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import StoreError

CONFIG = """
format = 1
first_writer = "east"
token = "act"
tls = {{ ca_file = "ca.pem", cert_file = "node.pem" }}
kinds = {{ page = {{}}, media = {{}} }}
tokens.oncall = {{ role = "operator", secret = "act" }}
tokens.wall = {{ role = "viewer", secret = "look" }}
places.witness.keepers.witness-keeper = {{ address = "127.0.0.1:1" }}
"""
SITE = """
[places.{site}]
keepers.{site}-keeper = {{ address = "127.0.0.1:1" }}
controllers.{site}-controller = {{ address = "127.0.0.1:1", http = "127.0.0.1:{port}" }}
rows = [{{ primary = "postgresql://unused", password = "unused" }}]
"""


class ScriptedDesk:
    """Operations end with `outcome`, or run until it is set. Its lists are there for tests to fill and to read."""

    def __init__(self, site, operations):
        self.site = site
        self.operations = operations
        self.outcome = "done"
        self.silent = []
        self.informed = True
        self.only_copies = []
        self.lines = []
        self._counted, self._counts = [], Counter()
        self.sides = {}
        lags = {"rows": StoreLag(12, 0.25), "blobs": StoreLag()}
        east = SiteStatus("writer", {"rows": StoreLag(0, 0)}, takes_writes=True)
        sites = {"east": east, "west": SiteStatus("standby", lags)}
        self.now = Status(3, "east", 12, 0, None, sites, ["east", "west", "witness"], 0, "up")

    def lose(self, names, finding="lost", state="open"):
        self.operations["f1"] = Operation("f1", Failover(to="west"), "oncall", 0, outcome="done", complete=True)
        self.lines += [Finding("f1", ("page", name), pack(3, 7), finding, ("rows",), state) for name in names]
        self.lines.sort(key=lambda line: line.key)

    def orders(self):
        return [each.order for each in self.operations.values() if not each.order.dry_run and each.id != "f1"]

    async def status(self):
        return self.now

    brief_status = status

    async def start(self, id_, order, who, *, only_copy):
        self.only_copies.append(only_copy)
        return self.operations.setdefault(id_, Operation(id_, order, who, time.time(), steps=[Step("drain", 1, 5, 10)]))

    async def watch(self, id_, revision, wait_s):
        await asyncio.sleep(0.02)
        operation = self.operations.get(id_)
        if operation and not operation.outcome:
            operation.outcome, operation.reason = self.outcome, f"The script says {self.outcome}."
            operation.epoch, operation.writer, operation.write_pause_seconds = 3, "east", 0.4
        return operation

    async def has_writers_records(self):
        return self.informed

    async def history(self, limit):
        return list(self.operations.values())[-limit:]

    def silence(self, shard):
        self.silent = [shard]

    async def silent_shards(self):
        return self.silent

    def _read(self, without):
        if set(self.silent).difference(without):
            raise StoreError("a shard does not answer")

    async def missing_links(self, keys):
        return {}

    async def dead_links(self, keys):
        return {}

    async def report(self, operation, without=()):
        """It keeps its counts, as a casebook does. Counting a large report at each refresh would starve the server."""
        if self._counted != self.lines:
            self._counted = list(self.lines)
            self._counts = Counter((line.finding, line.state) for line in as_lines(self.lines))
        found = self.operations.get(operation or "f1")
        return found and (found, self._counts)

    async def writes(self, operation):
        return dict(Counter(line.state for line in self.lines))

    async def unsettled(self, without=()):
        self._read(without)
        return {line.operation for line in self.lines if line.state in ("open", "conflict")}

    async def findings(self, operation, states=(), *, after=None, limit=10_000, each=False, without=()):
        self._read(without)
        found = []
        start = bisect.bisect(self.lines, after[0], key=lambda line: line.key) if after else 0
        for line in map(self.lines.__getitem__, range(start, len(self.lines))):
            hidden = not each and found and found[-1].key == line.key and operation
            if not hidden and (not states or line.state in states):
                found.append(line)
            if len(found) == limit:
                break
        return found

    async def conflict(self, key, version):
        if key[1] not in self.sides:
            raise LookupError("There is no such conflict.")
        stranded, current = self.sides[key[1]]
        current = Payload(current) if isinstance(current, bytes) else current
        return Sides(Side(pack(3, 7), None if stranded is None else Payload(stranded)), Side(pack(4, 9), current))

    async def explain(self, key):
        return {"key": key[1]}

    async def check(self):
        return [], []


def _hold_a_port():
    """The kernel gives no other process a port that is bound. This never listens, so a server still can."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder


class Pair:
    """A controller at each site. They share their operations, as real ones come to."""

    def __init__(self, folder):
        authority = trustme.CA()
        authority.cert_pem.write_to_path(folder / "ca.pem")
        authority.issue_cert("siteswitch", "127.0.0.1").private_key_and_cert_chain_pem.write_to_path(
            folder / "node.pem"
        )
        self._holders = {site: _hold_a_port() for site in ("east", "west")}
        self.ports = {site: holder.getsockname()[1] for site, holder in self._holders.items()}
        self.path = folder / "siteswitch.toml"
        self.path.write_text(CONFIG.format() + "".join(SITE.format(site=s, port=p) for s, p in self.ports.items()))
        self.config = config.load(self.path)
        self.url = f"https://127.0.0.1:{self.ports['east']}"
        self.east = ScriptedDesk("east", {})
        self.west = ScriptedDesk("west", self.east.operations)
        self._servers = {site: AsyncExitStack() for site in self.ports}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        for desk in (self.east, self.west):
            server = api.serve(self.config, self.config.find(f"{desk.site}-controller")[2], desk)
            self._wait(self._servers[desk.site].enter_async_context(server))

    def _wait(self, coroutine):
        asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def stop(self, *sites):
        for site in sites:
            self._wait(self._servers[site].aclose())

    def close(self):
        self.stop("east", "west")
        self._loop.call_soon_threadsafe(self._loop.stop)
        for holder in self._holders.values():
            holder.close()

    def call(self, path, body=None, token="act", headers=None):
        """The status, headers and body of one request. A body makes it a POST."""
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.config.tls.ca_file))
        opener = urllib.request.build_opener(tls, urllib.request.ProxyHandler({}))
        try:
            response = opener.open(urllib.request.Request(self.url + path, data, headers))
        except urllib.error.HTTPError as error:
            response = error
        with response:
            is_json = response.headers.get_content_type().endswith("json")
            return response.status, response.headers, json.load(response) if is_json else response.read()

    def start(self, *arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE):
        command = [sys.executable, "-m", "siteswitch", "-c", self.path, *arguments]
        return subprocess.Popen(command, stdin=stdin, stdout=stdout, stderr=subprocess.PIPE)

    def run(self, *arguments, **streams):
        """The exit code, standard output and standard error of one command."""
        process = self.start(*arguments, **streams)
        out, err = process.communicate()
        return process.returncode, json.loads(out) if "--json" in arguments else out, err.decode()


@pytest.fixture
def pair(tmp_path):
    pair = Pair(tmp_path)
    yield pair
    pair.close()


@pytest.fixture
def titles():
    """Names that mean something to a browser, a terminal, a spreadsheet, a URL or an option parser."""
    return [
        "<img src=x onerror=alert(1)>",
        "\x1b[2Jcleared\x9b\x00",
        "=1+1",
        " @SUM(A1)",
        "'quoted",
        '-a,"b"\nc',
        "a+b &c=%2F#?",
        "Москва\u2028\u202e東京",
    ]


@pytest.fixture
def page():
    """A tab in real Chromium. A script error, or anything that the page's policy had to block, fails the test."""
    if not shutil.which("chromium"):
        pytest.skip("chromium is not on PATH; on Debian, `apt-get install chromium`")
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
        yield page
    assert errors == []
