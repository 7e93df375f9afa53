"""Each benchmark passes its own checks at a tiny size, and gives its figures. How fast is not tested.

They share a lab, so `report` comes last: it leaves a site dead.
"""

import os
import shutil

import pytest

from siteswitch_lab.link import conditions

pytestmark = pytest.mark.bare

SMALL_LOAD = ("--rate", "50", "--pages", "100")
PERCENTILES = {"p50", "p99", "p99.9"}


@pytest.fixture
def bench(judged, module_lab):
    return lambda *words: judged("bench", *words, "--dir", str(module_lab.folder.path))


def test_reads_counts_misses_and_held_pages(bench):
    result = bench("reads", "--pages", "100", "--rounds", "20")
    assert all(result[part]["per_web_core_second"] > 0 for part in ("misses", "held_zipf_0.8", "steady_zipf_1.0"))


def test_commands_times_every_command(bench):
    result = bench("commands", "--keys", "100", "--rounds", "1")
    assert {"status", "audit", "switch", "failover", "rejoin", "reconcile"} <= set(result["seconds"])


def test_steady_times_each_kind_of_write_and_a_hot_page(bench):
    result = bench("steady", *SMALL_LOAD, "--seconds", "3", "--hot-rate", "20")
    assert set(result["standard"]["latency_ms"]) == {"page", "media", "delete"}
    assert set(result["hot_page"]["stages_ms"]) == {"intent", "content", "rows", "cache", "outcome"}
    assert set(result["hot_page"]["latency_ms"]["page"]) == PERCENTILES


def test_behind_switches_to_a_site_that_trails(bench):
    result = bench("behind", *SMALL_LOAD, "--behind-s", "3")
    assert result["behind_seconds"]["rows"] > 0
    assert len(result["pause_seconds"]) == len(result["command_seconds"]) == 1


def test_the_heavy_load_is_checked_and_its_bytes_on_the_link_are_counted(bench, module_lab):
    writer, standby = sorted(("east", "west"), key=lambda site: site != module_lab.run("status")[1]["writer"])
    result = bench("pause", *SMALL_LOAD, "--load", "heavy", "--switches", "1", "--no-patroni")
    assert {"rows", "content", "control"} <= set(result["link_bytes"][f"{writer}>{standby}"])
    assert min(result["link_bytes_over_written"].values()) > 0.2
    assert [move["command"] for move in result["link_bytes_by_command"]] == ["switch"]
    assert conditions.read(module_lab.folder).mbit == 1000


def test_away_times_each_stores_return(bench, module_lab):
    standby = {"east": "west", "west": "east"}[module_lab.run("status")[1]["writer"]]
    result = bench("away", *SMALL_LOAD, "--away-s", "4")
    assert all(result["caught_up_seconds"][store] > 0 for store in ("rows", "content", "blobs"))
    assert [gap["fault"] for gap in result["write_gaps"]] == [f"kill {standby}"]


@pytest.mark.skipif(not shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin"), reason="needs HAProxy")
def test_death_measures_the_gaps_that_a_dead_or_slow_web_process_leaves_behind_the_balancer(bench):
    faults = "--fault", "killed", "--fault", "slow"
    result = bench("death", *SMALL_LOAD, "--role", "web", *faults, "--down-s", "3", "--warm-s", "0")
    assert set(result["without"]) == {"nothing", "web killed", "web slow"}
    for [row] in result["without"].values():
        assert row["writes_failed"] < row["writes"] and row["reads_failed"] < row["reads"]
        assert all(row["gap_seconds"][kind][0] > 0 for kind in ("page", "media", "delete"))
    [killed] = result["without"]["web killed"]
    assert killed["node"].replace("web", "0") in killed["dropped_by_balancer"]
    assert result["without"]["web slow"][0]["slowest_write_seconds"] > 0.4


def test_sizes_writes_large_pages_and_a_file(bench):
    result = bench("sizes", "--seconds", "1", "--file-mib", "3")
    assert set(result["file"]) == {"put_seconds", "reach_standby_seconds", "get_seconds"}
    assert result["page_2_mib"]["put_seconds"]
    assert result["pages_30_kb"]["per_second"] > 0


def test_blobs_times_the_report_and_rclone(bench):
    result = bench("blobs", "--files", "100", "--lagging", "10")
    seconds = *result["listing_seconds"], *result["api_seconds"], result["report_seconds"], result["rclone_seconds"]
    assert min(seconds) > 0
    assert len(result["rclone_matching_files"]) == 3


def test_holders_keep_their_leases(bench):
    assert bench("holders", "--holders", "4", "--pages", "1000", "--seconds", "3")["holders_that_lapsed"] == 0


def test_journal_reads_every_intent_back(bench, module_lab):
    result = bench("journal", "--callers", "1", "--seconds", "1")
    assert result["intents"] > 0
    module_lab.start(*(node.name for node in module_lab.nodes(role="auditor")))


def test_report_lists_the_lost_keys(bench):
    assert bench("report", "--rate", "100", "--keys", "300")["findings"]["dangling"] > 0


@pytest.mark.long
def test_commits_are_checked_through_a_switch_and_a_failover(judged):
    result = judged("bench", "commits", "--rate", "50", "--seconds", "2")
    assert result["outcomes"]["acknowledged"] > 0
    assert set(result["gap_seconds"]) == {"switch", "failover"}
