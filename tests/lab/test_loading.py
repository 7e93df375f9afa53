"""What the loader writes straight into the stores' files is what the stores would have written."""

import json
import re
import sqlite3
import urllib.request
from contextlib import closing

import numpy as np
import pytest

from siteswitch.protocol.keys import key_hash
from siteswitch_lab import http, seed
from siteswitch_lab.loading import garage_index, shares
from siteswitch_lab.servers.garage import Garage
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.unrepaired


@pytest.mark.parametrize("count", [0, 7, 10_000, 123_456])
def test_a_shards_share_is_the_one_that_the_harness_gives_it(count):
    for shard in range(3):
        expected = [n for n in range(count) if key_hash(seed.file_name(n)[0]) % 3 == shard]
        assert shares.owned("media/File-", count, shard, 3).tolist() == expected


def test_numbers_are_put_in_the_order_of_their_names():
    numbers = [*range(1200), 99_999_999, 100_000_000, 399_999_999]
    assert shares.in_text_order(np.array(numbers)).tolist() == sorted(numbers, key=str)


def test_loaded_files_are_served_listed_and_deleted_as_any_other(make_lab, tmp_path):
    lab = make_lab(pages=50, media=2500, shards=2, bucket_per_shard=True, pages_list_files=True)
    for site in ("east", "west"):
        assert [http.get(f"{lab.urls(site)[0]}/media/File-{n}") for n in range(0, 2500, 99)] == [
            seed.file_bytes(n) for n in range(0, 2500, 99)
        ]
    page = urllib.request.Request(f"{lab.urls('west')[0]}/pages/Page-7", headers={"Accept": "application/json"})
    assert json.loads(http.get(page))["media"] == ["File-7"]
    http.get(urllib.request.Request(f"{lab.urls('east')[0]}/media/File-7", method="DELETE"))
    code, audit = lab.run("audit")
    assert (code, audit["counts"]) == (0, {})

    def garage_has_kept_up_the_tree(node):
        tables = "table", "merkle_tree"
        with closing(sqlite3.connect(lab.data_dir(node.name) / "metadata/db.sqlite")) as database:
            database.execute("BEGIN")
            objects, nodes = (dict(database.execute(f"SELECT * FROM tree_object_COLON_{t}")) for t in tables)
        tree = garage_index.tree_of(Garage(lab.folder, node).bucket_id(), objects.items())
        return len(objects) > 1000 and dict(tree) == nodes

    for node in lab.nodes(role="blobs"):
        wait_for(lab.folder, "its tree", lambda: garage_has_kept_up_the_tree(node), seconds=30)  # noqa: B023

    # The loader has recorded each file's ETag, so the comparison after a failover reads only its sample.
    lab.kill("east")
    operation = lab.run("failover", "--to", "west", "--via", "west")[1]["operation"]

    def compared():
        report = lab.run("report", "--operation", operation)[1]
        return report.get("stores_verified") and json.dumps([report, lab.run("history")[1]])

    account = wait_for(lab.folder, "the comparison", compared, pause_seconds=1)
    assert re.search(r"when last verified: 2,499\. Reads of their bytes: \d{1,3}\.", account)
    assert "had no recorded ETag" not in account
