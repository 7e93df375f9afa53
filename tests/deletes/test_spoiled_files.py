"""Files that a bucket still lists, with other bytes. The lab's first writer is lost, so it is this module's own."""

import random
import re

import pytest

from siteswitch.payload import Payload

pytestmark = pytest.mark.bare


def test_a_verified_report_lists_the_files_that_were_replaced_at_the_same_size(module_lab, east, west, wait_for):
    """There are too many for the sample to read them all, and it picks only one of those that are large."""
    sizes = {f"small-{number:03}": 100 for number in range(400)} | {f"large-{number}": 5 << 20 for number in range(3)}
    for name, size in sizes.items():
        assert east.ask("PUT", f"media/{name}", random.randbytes(size))[0] == 201
    wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] == 0)
    spoiled = {"small-399", "large-2"}
    versions = [west.head(("media", name)).version for name in spoiled]
    wait_for(lambda: len(west.behind(lambda stores: stores.rows[0].stamps(versions))) == 2)
    module_lab.kill("east")
    for name in spoiled:
        west.spoil(f"media/{name}", Payload(random.randbytes(sizes[name])))

    failover = module_lab.run("failover", "--to", "west")[1]["operation"]
    wait_for(lambda: module_lab.run("report")[1]["stores_verified"])
    assert {line.key[1] for line in west.behind(lambda stores: stores.casebook.findings(failover))} == spoiled
    reason = module_lab.run("report")[1]["reason"]
    assert int(re.search(r"Reads of their bytes: (\d+)", reason)[1]) < 300, "it was the sample that found them"
