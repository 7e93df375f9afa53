"""Failovers to a site with a shard that is down, or locked."""

import json
import subprocess
import sys

import psycopg
import pytest

from siteswitch.protocol.keys import key_hash

pytestmark = pytest.mark.bare

SHARDS = 2


def titles_in(shard):
    return [title for title in (f"Title-{n}" for n in range(40)) if key_hash(("page", title)) % SHARDS == shard]


def report(lab):
    command = [sys.executable, "-m", "siteswitch", "-c", lab.config_path, "report", "--format", "jsonl"]
    printed = subprocess.run(command, capture_output=True, check=False)
    assert printed.returncode == (5 if b"INCOMPLETE" in printed.stderr else 0), printed.stderr
    lines = printed.stdout.splitlines()
    return {line["key"]: line["finding"] for line in map(json.loads, lines)}


def strand(lab, wiki, wait_for, *titles):
    def committed():
        return {write["key"] for write in lab.run("lagging", "--site", "west")[1]["writes"] if write["committed"]}

    lab.stall("rows")
    assert [wiki.put("east", title, "stranded") for title in titles] == [201] * len(titles)
    wait_for(lambda: committed() >= set(titles))
    lab.kill("east")


@pytest.fixture
def lab(make_lab):
    return make_lab(shards=SHARDS)


def test_a_failover_goes_on_without_the_first_shard_and_finishes_when_it_is_back(lab, wiki, wait_for):
    (down, later, *_), (up, new, *_) = titles_in(0), titles_in(1)
    database = [node.name for node in lab.nodes("west", "rows")[:2]]
    strand(lab, wiki, wait_for, down, up)
    lab.kill(*database)
    code, failover = lab.run("failover", "--to", "west")
    assert (code, failover["writer"], failover["complete"]) == (5, "west", False), failover["reason"]
    assert "shard 0: PostgreSQL" in failover["reason"]
    assert (wiki.put("west", new, "text"), wiki.get("west", new)) == (201, "text")
    assert (wiki.put("west", later, "text"), wiki.get("west", later)) == (503, 503)
    assert report(lab) == {down: "maybe_lost", up: "lost"}

    lab.start(*database)
    wait_for(lambda: lab.run("report")[1].get("complete"))
    assert report(lab) == {down: "lost", up: "lost"}
    assert wiki.put("west", later, "text") == 201
    lab.unstall("rows")
    lab.start("east")
    assert lab.run("rejoin", "--site", "east")[1]["outcome"] == "done"
    assert {wiki.get(site, title) for site in ("east", "west") for title in (down, up)} == {"stranded"}


def test_a_failover_names_the_prepared_transaction_that_is_in_its_way(lab, wiki, wait_for):
    shard, locked = lab.config().places["west"].rows[1], titles_in(1)[0]

    def sql(*statements):
        with psycopg.connect(shard.primary, password=shard.password.reveal(), autocommit=True) as connection:
            for statement in statements:
                connection.execute(statement)

    sql("ALTER SYSTEM SET max_prepared_transactions = 1")
    lab.kill(primary := lab.nodes("west", "rows")[2].name)
    lab.start(primary)
    wait_for(lambda: lab.run("status")[1]["sites"]["west"]["ready"])
    strand(lab, wiki, wait_for, locked)
    sql("BEGIN", "LOCK TABLE siteswitch.losses", "PREPARE TRANSACTION 'forgotten'")
    code, failover = lab.run("failover", "--to", "west")
    assert (code, failover["counts"]) == (5, {"maybe_lost": 1}), failover["reason"]
    assert "the prepared transaction 'forgotten'" in failover["reason"]

    sql("ROLLBACK PREPARED 'forgotten'")
    wait_for(lambda: lab.run("report")[1].get("complete"))
    assert report(lab) == {locked: "lost"}
