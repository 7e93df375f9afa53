"""What the web processes of a real lab of two cells serve of the pages that they hold. The tests run in order."""

import json
import re
import urllib.error
import urllib.request
from asyncio import run
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.keys import key_hash
from siteswitch.stores.connect import connect
from siteswitch.stores.sharded import Stores
from siteswitch_lab import seed
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

pytestmark = [pytest.mark.unrepaired, pytest.mark.timeout(600)]
PAGES = 16_000
"""Each cell has more than its process fetches before it begins to render."""
_open = urllib.request.build_opener(urllib.request.ProxyHandler({})).open


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    options = {"cells": True, "shards": 2, "web": 2, "pages": PAGES, "media": 500, "pages_list_files": True}
    with Lab.up(tmp_path_factory.mktemp("lab"), **options) as lab:
        for site in ("east", "west"):
            for url in lab.urls(site):
                wait_for(lab.folder, url, lambda url=url: _open(f"{url}/serving").read())
        yield lab


def cell_of(path):
    kind, name = path.split("/")
    return key_hash(("page" if kind == "pages" else kind, name)) % 2


def ask(lab, site, path, method="GET", body=None):
    """At the key's own cell."""
    try:
        response = _open(urllib.request.Request(f"{lab.urls(site)[cell_of(path)]}/{path}", body, method=method))
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()


def store(lab, site, object_, data):
    async def put():
        stores = connect(lab.config().places[site])
        await Stores(stores).bodies["blobs"].put(object_, Payload(data), replace=True)
        await stores.close()

    run(put())


def test_a_held_page_is_unavailable_from_the_first_failed_read_of_its_file_in_another_cell(lab):
    good = bytes(range(256)) * 3000  # Too large for a cache or a process to hold.
    file = next(path for n in count() if cell_of(path := f"media/Large-{n}") != cell_of("pages/Lists"))
    name = file.removeprefix("media/")
    assert ask(lab, "east", file, "PUT", good)[0] == 201
    assert ask(lab, "east", "pages/Lists", "PUT", json.dumps({"text": "", "media": [name]}).encode())[0] == 201
    assert lab.run("audit")[0] == 0
    assert [ask(lab, "east", "pages/Lists")[0] for _ in range(3)] == [200] * 3

    async def object_of():
        stores = connect(lab.config().places["east"])
        [head] = (await Stores(stores).heads([("media", name)])).values()
        await stores.close()
        return head.key, head.version

    object_ = run(object_of())
    for site in ("east", "west"):
        store(lab, site, object_, good[::-1])
    assert [ask(lab, "east", path)[0] for path in (file, "pages/Lists")] == [503, 503]
    store(lab, "west", object_, good)
    assert lab.run("audit")[0] == 0
    assert [ask(lab, "east", path)[0] for path in ("pages/Lists", file)] == [200, 200]


def test_held_pages_go_on_when_their_primary_dies_and_none_is_stale(lab):
    edited, deleted, *others = [path for n in range(0, PAGES, 41) if cell_of(path := f"pages/Page-{n}") == 0]
    assert ask(lab, "east", edited, "PUT", b'{"text": "Edited"}')[0] == 200
    assert ask(lab, "east", deleted, "DELETE")[0] == 204
    databases = [node.name for node in lab.folder.plan.shard("east", 0)]
    lab.kill(*databases)
    try:
        assert {ask(lab, "east", path)[0] for path in others} == {200}
        status, body = ask(lab, "east", edited)
        assert status == 503 or b"Edited" in body
        assert ask(lab, "east", deleted)[0] in (404, 503)
    finally:
        lab.start(*databases)
    wait_for(lab.folder, "the edit", lambda: b"Edited" in ask(lab, "east", edited)[1])
    wait_for(lab.folder, "both sites", lambda: all(site["ready"] for site in lab.run("status")[1]["sites"].values()))


def test_a_cell_that_loses_its_cache_node_serves_its_pages_without_loading_them_again(lab):
    def misses(cause):
        pattern = rf'guard_misses_total{{cause="{cause}",kind="page"}} (\S+)'
        return sum(map(float, re.findall(pattern, _open(f"{lab.urls('east')[1]}/metrics").read().decode())))

    paths, loaded = [path for n in range(4000) if cell_of(path := f"pages/Page-{n}") == 1], misses("not_held")
    lab.kill("east-cache-1")
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda path: ask(lab, "east", path)[0], paths)) == {200}
    assert misses("renewed") and misses("not_held") == loaded
    lab.start("east-cache-1")


def test_after_a_failover_the_survivor_serves_pages_that_nobody_has_read_with_no_store_but_its_cache(lab):
    lab.kill("east")
    assert lab.run("failover", "--to", "west")[1]["outcome"] == "done"
    lab.kill(*(node.name for node in lab.nodes("west") if node.role in ("rows", "content", "blobs")))
    for number in (number for number in range(1, PAGES, 7) if number % 41):
        status, body = ask(lab, "west", f"pages/Page-{number}")
        assert status == 200
        assert seed.page_text(number).splitlines()[-1].encode() in body
