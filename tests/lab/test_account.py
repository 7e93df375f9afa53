"""The large benchmark's account of its time, from a record whose answers are known."""

import zlib

import pytest

from siteswitch_lab.judge.record import NOT_CONNECTED, Call, Record, Step
from siteswitch_lab.scale.account import Account, Link, Machines, as_markdown
from siteswitch_lab.scale.phases import write_figures

CELLS, CLOCK = 10, 1_000_000


def key_of(cell):
    return next(f"Page-{n}" for n in range(999) if zlib.crc32(f"page/Page-{n}".encode()) % CELLS == cell)


def failover_rows(last_speed=100, busiest=0, **last_shares):
    """Cell N takes its first put N + 1 seconds after the command, and finishes its report twice as late."""
    hosts, news = {}, []
    for cell in range(CELLS):
        name, is_last = f"west-meter-{cell}", cell == CELLS - 1
        hosts[name] = {"nodes": [f"west-rows-{cell}"], "cells": [cell], "speed": last_speed if is_last else 100}
        shares = {"computing": 20, "sending": 10, "on_disk": 0, "stolen": 0} | (last_shares if is_last else {})
        second = [100, *shares.values(), 100 - sum(shares.values()), 0, 0, busiest]
        finished = [("report", cell, CLOCK + 10 + 2 * (cell + 1)), ("report", cell, CLOCK + 5)]
        finished += [("names blobs", cell, CLOCK + at) for at in (21 + cell, 39)]
        samples = [[100 * CLOCK, *[0] * 8], *[second] * 40]
        news.append({"machine": name, "loaded_at": None, "samples": samples, "finished": finished})
    facts = {"hosts": hosts, "clock": CLOCK, "cells": CELLS, "pages": 10, "files": 10}
    puts = [
        Call("PUT", "page", key_of(cell), "west", end=11 + cell + later, status=200, epoch=2)
        for cell in range(CELLS)
        for later in (0, 15)
    ]
    result = {"outcome": "done", "writer": "west", "epoch": 2, "steps": [{"name": "seal", "seconds": 0.5}]}
    record = Record(puts, [Step("command", "failover", [], 10, 31, result=result)])
    return Account(facts, record, puts, Machines(facts, news), Link(0.08, 125e6)).rows({})


def test_a_phase_has_its_half_its_ninety_percent_its_last_and_its_shares():
    rows = failover_rows()
    puts, report = rows["failover: puts"], rows["failover: the report"]
    assert (puts["finished"], puts["seconds"], puts["least_seconds"]) == ({"of": 10, "half": 5, "90%": 9}, 10, 0.16)
    assert (report["finished"], report["seconds"]) == ({"of": 10, "half": 10, "90%": 18}, 20)
    assert rows["comparing: files"]["finished"]["half"] == 15, "a retry's line is not the cell's end"
    assert puts["shares"] == {"computing": 0.2, "sending": 0.1, "on_disk": 0, "stolen": 0, "waiting": 0.7}
    assert any(line.startswith("| failover: puts | 5; 9; 10 (of 10) | 0.16: ") for line in as_markdown(rows))


@pytest.mark.parametrize(
    ("last", "cause"),
    [
        ({}, "waiting for others"),
        ({"stolen": 30}, "a slower machine"),
        ({"last_speed": 50, "computing": 40}, "a slower machine"),
        ({"computing": 40}, "more work"),
        ({"busiest": 90}, "one process with no time to spare"),
        ({"on_disk": 50}, "its disk"),
        ({"sending": 75}, "no idle core"),
    ],
)
def test_the_last_cell_is_named_with_its_cause(last, cause):
    found = failover_rows(**last)["failover: puts"]["last"][0]
    assert (found["who"], found["cause"]) == (CELLS - 1, cause)


def test_a_write_that_was_aimed_at_the_dead_site_is_no_error_of_the_survivor():
    writes = [
        Call("PUT", "page", "Page-1", "east", status=NOT_CONNECTED),
        Call("PUT", "page", "Page-1", "west", status=503),
    ]
    figures = write_figures(writes, {"span": (0, 1), "down": "east"})
    assert (figures["errors"], figures["sent_to_the_dead_site"]) == (1, 1)
    assert write_figures(writes, {"span": (0, 1)})["errors"] == 2


def test_a_late_answer_from_the_old_site_does_not_shorten_the_pause():
    puts = [Call("PUT", "page", "Page-1", "east", end=at, status=200, epoch=e) for at, e in ((2, 1), (3, 2), (7, 1))]
    record = Record(puts, [Step("command", "switch", [], 1, 4, result={"outcome": "done", "epoch": 2})])
    facts = {"hosts": {}, "clock": CLOCK, "cells": 1}
    account = Account(facts, record, puts, Machines(facts, []), Link(0.08, 125e6))
    assert account.rows({"switches": {"span": (0, 9)}})["switch: the pause"]["seconds"] == 1
