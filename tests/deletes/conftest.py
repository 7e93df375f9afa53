"""One lab for each module, and for each site a way to use the website and to reach behind it."""

import asyncio
import itertools
import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import contextmanager

import psycopg
import pytest

from siteswitch.stores.connect import connect
from siteswitch.stores.sharded import Stores
from siteswitch_lab import binaries
from siteswitch_lab.drills.backdoor import Backdoor
from siteswitch_lab.judge import bodies

_writes = itertools.count(bodies.fresh_write())
_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


class Site:
    """A path is `pages/NAME` or `media/NAME`. A write is known by a number that its body spells out."""

    def __init__(self, lab, name):
        self.lab, self.name = lab, name
        self.place = lab.config().places[name]
        self.door = Backdoor(lab.info(), name)

    def ask(self, method, path, body=None):
        try:
            response = _open(urllib.request.Request(f"{self.lab.urls(self.name)[0]}/{path}", body, method=method))
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read()

    def put(self, path):
        write = next(_writes)
        page = json.dumps({"text": bodies.page_text(path, write)}).encode()
        assert self.ask("PUT", path, page if path.startswith("pages") else bodies.file_bytes(path, write))[0] < 300
        return write

    def delete(self, path):
        assert self.ask("DELETE", path)[0] == 204

    def get(self, path):
        """The write that is served, or the status if none is."""
        status, body = self.ask("GET", path)
        return min(bodies.writes_in(body), default=None) if status == 200 else status

    @contextmanager
    def database(self):
        shard = self.place.rows[0]
        with psycopg.connect(shard.primary, password=shard.password.reveal(), options="-c search_path=siteswitch") as c:
            yield c

    def tamper(self, statement, *values):
        """As a superuser can, with the triggers off."""
        with self.database() as database:
            database.execute("ALTER TABLE revisions DISABLE TRIGGER guard; ALTER TABLE heads DISABLE TRIGGER guard")
            assert database.execute(statement, values).rowcount
            database.execute("ALTER TABLE revisions ENABLE ALWAYS TRIGGER guard")
            database.execute("ALTER TABLE heads ENABLE ALWAYS TRIGGER guard")

    def behind(self, work):
        """Run `work(stores)` on this site's adapters, with no guard."""

        async def run():
            stores = connect(self.place, far=True)  # A reader would give a cache node under half a second.
            try:
                return await work(Stores(stores))
            finally:
                await stores.close()

        return asyncio.run(run())

    def head(self, key):
        return self.behind(lambda stores: stores.heads([key])).get(key)

    def spoil(self, path, payload=None):
        """Remove the current body, or put this in its place."""
        kind, name = path.split("/")
        head = self.head(("page" if kind == "pages" else kind, name))
        object_ = head.key, head.version

        def work(stores):
            store = stores.bodies[head.body.store]
            return store.put(object_, payload, replace=True) if payload else store.remove([object_])

        self.behind(work)

    def cache(self, *command):
        host, _, port = self.place.cache.nodes[0].rpartition(":")
        environment = {"VALKEYCLI_AUTH": self.place.cache.password.reveal()}
        client = [binaries.program("valkey-cli"), "-h", host, "-p", port, "--raw"]
        return subprocess.run([*client, *command], env=environment, capture_output=True, check=True).stdout

    def holds(self):
        """The writes whose bytes are anywhere in each store, whatever its layout."""
        with self.database() as database:
            tables = database.execute("SELECT relid::regclass::text FROM pg_stat_user_tables").fetchall()
            rows = [repr(database.execute(f"TABLE {table}").fetchall()) for (table,) in tables]
        every_value = (
            "local all = redis.call('KEYS', '*') for i, k in ipairs(all) do all[i] = redis.call('MGET', k) end"
        )
        return {
            "rows": bodies.writes_in("".join(rows).encode()),
            "content": self.door.writes_in_content(),
            "blobs": self.door.writes_in_blobs(),
            "cache": bodies.writes_in(self.cache("EVAL", f"{every_value} return all", "0")),
        }

    def where(self, *writes):
        return {store for store, held in self.holds().items() if held & set(writes)}

    def rclone_remote(self):
        blobs = self.place.blobs
        settings = {
            "TYPE": "s3",
            "PROVIDER": "Other",
            "ENDPOINT": blobs.endpoints[0],
            "REGION": blobs.region,
            "ACCESS_KEY_ID": blobs.access_key.reveal(),
            "SECRET_ACCESS_KEY": blobs.secret_key.reveal(),
        }
        return {f"RCLONE_CONFIG_{self.name.upper()}_{name}": value for name, value in settings.items()}

    def copy_bucket_to(self, other):
        buckets = [f"{site.name}:{site.place.blobs.bucket}" for site in (self, other)]
        command = [binaries.program("rclone"), "copy", "--config", os.devnull, "--s3-no-check-bucket", *buckets]
        subprocess.run(command, env=self.rclone_remote() | other.rclone_remote(), check=True)


@pytest.fixture
def east(module_lab):
    return Site(module_lab, "east")


@pytest.fixture
def west(module_lab):
    return Site(module_lab, "west")


@pytest.fixture
def wait_for():
    def wait_for(condition, seconds=90):
        deadline = time.monotonic() + seconds
        while not condition():
            assert time.monotonic() < deadline, "the condition never held"
            time.sleep(0.2)

    return wait_for


@pytest.fixture
def audit(module_lab):
    """Runs an audit that must end as expected, and gives its lines as {name: (finding, state, stores)}."""

    def audit(*options, outcome="done"):
        result = module_lab.run("audit", *options)[1]
        assert (result["outcome"], result["complete"]) == (outcome, True), result["reason"]
        lines = Site(module_lab, result["writer"]).behind(lambda s: s.casebook.findings(result["operation"]))
        assert sum(result["counts"].values()) == len(lines)
        return {line.key[1]: (line.finding, line.state, *line.stores) for line in lines}

    return audit
