"""A deployment changes from the stores' own replication to the journal's, and back."""

import asyncio
import itertools
import json
import tomllib

import asyncpg
import pytest
import tomli_w

from siteswitch_lab import configs
from siteswitch_lab.plan import PRODUCT_ROLES, SITES
from siteswitch_lab.servers.cassandra import Cassandra

CARRY_BYTES = 4096
STREAM_ENDS = """SELECT (SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'),
                        (SELECT count(*) FROM pg_subscription)"""
_numbers = itertools.count()


def stream_ends(lab, site):
    """The site's slots and subscriptions."""

    async def ask():
        [shard] = lab.config().places[site].rows
        connection = await asyncpg.connect(shard.primary, password=shard.password.reveal())
        try:
            return tuple(await connection.fetchrow(STREAM_ENDS))
        finally:
            await connection.close()

    return asyncio.run(ask())


def configure(lab, replication, west_keyspace=configs.KEYSPACE):
    for path in (lab.config_path, *lab.folder.conf.glob("*.toml")):
        if "places" in (table := tomllib.loads(path.read_text())):
            table["places"]["west"]["content"]["keyspace"] = west_keyspace
            path.write_text(tomli_w.dumps(table | {"replication": replication}))


def restart(lab, *places, roles=PRODUCT_ROLES):
    lab.restart(*(node.name for place in places for node in lab.nodes(place) if node.role in roles))


def write_pages(operator, site):
    """A carried one and a bare one."""
    pages = {f"/pages/New-{next(_numbers)}": "word " * words for words in (10, CARRY_BYTES)}
    for path, text in pages.items():
        body = json.dumps({"text": text}).encode()
        operator.until(lambda: operator.http(site, path, "PUT", body)[0] in (200, 201))  # noqa: B023
    return list(pages)


def expect_pages(operator, site, paths):
    operator.until(lambda: all(operator.http(site, path)[0] == 200 for path in paths))


def order(lab, *words):
    code, result = lab.run(*words)
    assert code == 0, result
    return result


@pytest.fixture
def changing_lab(make_lab):
    return make_lab(pages=50, media=5, carry_bytes=CARRY_BYTES, replication="stores", superuser=False)


def test_no_slot_is_left_at_either_site_though_one_was_away_and_there_is_a_way_back(changing_lab, operator_of):
    operator = operator_of(lab := changing_lab)
    assert [stream_ends(lab, site) for site in SITES] == [(1, 1), (1, 1)]
    pages = write_pages(operator, "east")
    expect_pages(operator, "west", pages)
    lab.kill("east")
    order(lab, "failover", "--to", "west")

    configure(lab, {"rows": "journal"})
    restart(lab, "west", roles=["auditor"])
    operator.until(lambda: stream_ends(lab, "west") == (0, 0))
    pages += write_pages(operator, "west")
    lab.start("east")
    operator.until(lambda: stream_ends(lab, "east") == (0, 0))
    operator.until(lambda: operator.site("east")["state"] == "fenced")
    order(lab, "rejoin", "--site", "east")
    pages += write_pages(operator, "west")
    expect_pages(operator, "east", pages)
    restart(lab, *lab.folder.plan.places)
    operator.sees_all_well()
    assert [stream_ends(lab, site) for site in SITES] == [(0, 0), (0, 0)]

    configure(lab, {})
    restart(lab, *lab.folder.plan.places)
    pages = write_pages(operator, "west")
    operator.sees_all_well()
    assert [stream_ends(lab, site) for site in SITES] == [(1, 1), (1, 1)]
    expect_pages(operator, "east", pages)


def test_one_site_changes_at_a_time_and_the_standby_gets_a_keyspace_of_its_own(changing_lab, operator_of):
    operator = operator_of(lab := changing_lab)
    by_journal = {"rows": "journal", "content": "journal"}
    configure(lab, by_journal)
    restart(lab, "east")
    pages = write_pages(operator, "east")  # West still subscribes, and east drops each slot that it makes.
    expect_pages(operator, "west", pages)
    restart(lab, "west", "witness")
    operator.until(lambda: [stream_ends(lab, site) for site in SITES] == [(0, 0), (0, 0)])
    operator.until(lambda: "has replicas in west too" in operator.check())
    pages += write_pages(operator, "east")
    expect_pages(operator, "west", pages)

    def execute(statement):
        [node] = lab.nodes("east", "content")
        Cassandra(lab.folder, node)._execute(configs.USER, lab.folder.secret("content"), statement)

    only = "WITH replication = {{'class': 'NetworkTopologyStrategy', '{}': 1}}".format
    execute(f"CREATE KEYSPACE own {only('west')}")
    configure(lab, by_journal, "own")
    restart(lab, *lab.folder.plan.places)
    pages += write_pages(operator, "east")
    operator.until(lambda: operator.site("west")["ready"], 90)
    execute(f"ALTER KEYSPACE {configs.KEYSPACE} {only('east')}")
    operator.sees_all_well()
    order(lab, "switch", "--to", "west")
    assert not order(lab, "audit")["counts"]
    expect_pages(operator, "west", [*pages, "/pages/Page-49"])


def test_the_journal_needs_no_right_to_replicate_and_a_stall_holds_only_its_bare_puts(make_lab, operator_of):
    operator = operator_of(lab := make_lab(carry_bytes=CARRY_BYTES, replication="journal", superuser=False))
    expect_pages(operator, "west", write_pages(operator, "east"))
    lab.stall("rows")
    lab.stall("content")
    written = []

    def a_small_page_arrives():
        """Any one of them may go bare, as before its guard has the sealing key."""
        written.append(write_pages(operator, "east"))
        return any(operator.http("west", small)[0] == 200 for small, _ in written)

    operator.until(a_small_page_arrives)
    operator.until(lambda: operator.site("west")["stores"]["rows"]["behind_keys"])
    bare = [large for _, large in written]
    assert {operator.http("west", path)[0] for path in bare} <= {404, 503}
    lab.unstall("rows")
    lab.unstall("content")
    expect_pages(operator, "west", bare)
    operator.sees_all_well()
    assert [stream_ends(lab, site) for site in SITES] == [(0, 0), (0, 0)]
