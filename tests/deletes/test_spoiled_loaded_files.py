"""Files from a bulk load or an earlier release have no recorded ETag, so no listing shows that one was replaced."""

import json
import random
import shutil

import pytest

from siteswitch.payload import Payload
from siteswitch_lab import seed
from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

SPOILED = "File-918"


@pytest.fixture(scope="module", params=[3000, 9500], ids=["read as the names are compared", "too many for that"])
def module_lab(request, tmp_path_factory):
    with Lab.up(folder := tmp_path_factory.mktemp("lab"), content=False, media=request.param, web=1) as lab:
        yield lab
    shutil.rmtree(folder / "data")


def test_a_verified_report_lists_a_replaced_file_that_no_auditor_had_read(module_lab, east, west, wait_for):
    assert east.ask("PUT", "pages/Lists", json.dumps({"text": "", "media": [SPOILED]}).encode())[0] == 201
    wait_for(lambda: module_lab.run("status")[1]["at_risk_keys"] == 0)
    module_lab.kill("east")
    files = range(module_lab.folder.plan.options.media)
    forgotten = dict.fromkeys(seed.file_name(number)[1] for number in files)  # The lab's loader records them.
    west.behind(lambda stores: stores.rows[0].set_stamps(forgotten))
    head = west.head(("media", SPOILED))
    west.spoil(f"media/{SPOILED}", Payload(random.randbytes(head.body.size)))

    failover = module_lab.run("failover", "--to", "west")[1]["operation"]
    wait_for(lambda: module_lab.run("report")[1]["stores_verified"])
    lines = west.behind(lambda stores: stores.casebook.findings(failover))
    assert {line.key[1] for line in lines} == {SPOILED, "Lists"}
    walked = " ".join(west.behind(lambda stores: stores.casebook.operation(failover)).cursors)
    assert ("west unstamped" in walked) == (len(files) > 5000), "a second walk through all the rows"
