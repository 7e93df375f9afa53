"""Files that a site has lost below its watermark are found after a move, with no audit and no read."""

import random

import pytest

pytestmark = [pytest.mark.bare, pytest.mark.timeout(400)]
FILES = 20_000


@pytest.fixture
def module_lab(make_lab):
    return make_lab(pages=100, media=FILES, shards=2)


def remove(site, count):
    keys = [("media", f"File-{number}") for number in random.sample(range(FILES), count)]
    objects = [(head.key, head.version) for head in site.behind(lambda stores: stores.heads(keys)).values()]
    site.behind(lambda stores: stores.bodies["blobs"].remove(objects))
    return objects


def holds(site, objects):
    return None not in site.behind(lambda stores: stores.bodies["blobs"].digests(objects))


def test_a_failovers_report_lists_them_and_a_switch_fetches_them(module_lab, east, west, wait_for):
    for count in (5, 200):
        fail_over_and_switch_back(module_lab, east, west, wait_for, count)

    remove(west, 5)
    module_lab.kill("east")
    assert module_lab.run("failover", "--to", "west")[0] == 0
    code, gave_up = module_lab.run("reconcile", "--give-up-on", "east")
    assert (code, gave_up["counts"], module_lab.run("report")[1]["stores_verified"]) == (0, {"given_up": 5}, True)


def fail_over_and_switch_back(module_lab, east, west, wait_for, count):
    lost = remove(west, count)
    module_lab.kill("east")
    code, failover = module_lab.run("failover", "--to", "west")
    assert (code, failover["complete"]) == (0, True)
    wait_for(lambda: module_lab.run("report")[1]["stores_verified"])
    report = module_lab.run("report")[1]
    assert (report["operation"], report["counts"]) == (failover["operation"], {"dangling": count})
    lines = west.behind(lambda stores: stores.casebook.findings(failover["operation"]))
    assert {(line.key, line.version) for line in lines} == set(lost)
    again = module_lab.run("failover", "--to", "west")[1]
    assert (again["stores_verified"], again["counts"]) == (True, {"dangling": count})

    module_lab.start("east")
    assert module_lab.run("rejoin", "--site", "east")[1]["counts"] == {"restored": count}
    assert holds(west, lost)

    lost = remove(east, count)
    wait_for(lambda: module_lab.run("switch", "--to", "east")[0] == 0)
    wait_for(lambda: holds(east, lost), 50)  # Sooner than the slow walk would mend any.
    assert module_lab.run("status")[1]["open_findings"] == 0
