"""Files from a bulk load or an earlier release have no recorded ETag, so no listing shows that one was replaced."""

import json
import random
import shutil
from contextlib import aclosing

import psutil
import pytest

from siteswitch.payload import Payload
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.runtime.faults import Fault
from siteswitch.scrub import by_rows
from siteswitch.scrub.compare import Progress, Sampler
from siteswitch_lab import seed
from siteswitch_lab.lab import Lab

pytestmark = pytest.mark.bare

SPOILED = "File-918"


@pytest.fixture(scope="module", params=[3000, 9500], ids=["read as the names are compared", "too many for that"])
def module_lab(request, tmp_path_factory):
    with Lab.up(folder := tmp_path_factory.mktemp("lab"), content=False, media=request.param, web=1) as lab:
        yield lab
    shutil.rmtree(folder / "data")


async def sort_rows(stores, place, on_run=lambda: None):
    """All but the first few in a child, if there is a `place`."""
    cell, seen = stores.cells[0], []
    terms = by_rows.Terms(0, "blobs", NEWER_THAN_ANY, 100, Progress(Sampler(7), 0))
    async with aclosing(by_rows.sorted_runs(cell.rows, cell.bodies["blobs"], terms, place)) as runs:
        async for run in runs:
            seen.append(run.doubts)
            if "child" in run.account:
                on_run()
    return sum(one.names for one in seen), *([x for one in seen for x in getattr(one, k)] for k in ("absent", "picked"))


def children():
    return [child for child in psutil.Process().children() if by_rows.__name__ in child.cmdline()]


def test_a_child_process_finds_what_its_parent_would_and_its_death_is_a_fault(module_lab, west, monkeypatch):
    monkeypatch.setattr(by_rows, "_BEFORE_A_CHILD", 300)
    monkeypatch.setattr(by_rows, "_LISTED_AHEAD", 4)
    gone, seen = [seed.file_name(number) for number in (0, 999)], []
    payloads = [west.behind(lambda stores, one=one: stores.bodies["blobs"].get(one)) for one in gone]
    west.behind(lambda stores: stores.bodies["blobs"].remove(gone))
    try:
        names, absent, picked = west.behind(lambda stores: sort_rows(stores, None))
        assert (names, [one[:2] for one in absent]) == (module_lab.folder.plan.options.media, gone)
        by_a_child = west.behind(lambda stores: sort_rows(stores, west.place, lambda: seen.extend(children())))
        assert seen and by_a_child == (names, absent, picked)
        with pytest.raises(Fault, match="has failed"):
            west.behind(lambda stores: sort_rows(stores, west.place, lambda: [child.kill() for child in children()]))
    finally:
        for one, payload in zip(gone, payloads, strict=True):
            west.behind(lambda stores, one=one, payload=payload: stores.bodies["blobs"].put(one, payload))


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
