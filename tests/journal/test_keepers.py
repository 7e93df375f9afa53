"""Changes to the keepers of a running site."""

import asyncio
import itertools
import json
import sqlite3
import time
import urllib.error
import urllib.request

import pytest

from siteswitch.protocol.messages.keepers import Peek
from siteswitch.site.wiring import open_site
from siteswitch_lab.plan import PRODUCT_ROLES
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare

_texts = (f"text {number}" for number in itertools.count())


def request(lab, method, title, text=None, site="east"):
    body = None if text is None else json.dumps({"text": text}).encode()
    headers = {"Content-Type": "application/json", "Accept": "application/json"}
    sent = urllib.request.Request(f"{lab.urls(site)[0]}/pages/{title}", body, headers, method=method)
    try:
        with urllib.request.urlopen(sent, timeout=30) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, b""
    except OSError:
        return None, b""


def write(lab, title):
    """The text, once a write of it has been acknowledged."""
    deadline = time.monotonic() + 90
    while request(lab, "PUT", title, text := next(_texts))[0] not in (200, 201):
        assert time.monotonic() < deadline, "writes did not come back"
        time.sleep(0.2)
    return text


def text_of(lab, title, site="east"):
    deadline = time.monotonic() + 30
    while (answer := request(lab, "GET", title, site=site))[0] != 200 and time.monotonic() < deadline:
        time.sleep(0.2)
    return json.loads(answer[1])["text"]


def wait_until_it_counts(lab, place):
    """Until the place is one of the epoch's voters, and its keeper votes and has every entry written so far."""

    async def poll():
        async with open_site(lab.config(), "east") as site, asyncio.timeout(60):
            last = max(tip.last for tip in (await site.journal.ask(Peek(), 10)).values())
            while True:
                tip = (await site.journal.ask(Peek(), 10)).get(f"{place}-keeper-0")
                if tip and tip.health == "voting" and tip.safe >= last and place in tip.state.voters:
                    return
                await asyncio.sleep(0.1)

    asyncio.run(poll())


def test_a_witness_is_added_by_restarting_one_process_at_a_time(make_lab):
    lab = make_lab(witness=False)
    names = [node.name for node in lab.nodes() if node.role in PRODUCT_ROLES]
    written = {"before": write(lab, "before")}
    lab.pause("west-keeper-0")
    assert request(lab, "PUT", "stopped", "with no witness, writes need both sites")[0] == 503
    lab.resume("west-keeper-0")

    lab.add("witness", witness=True)
    for name in names:
        lab.kill(name)
        lab.start(name)
        written[name] = write(lab, name)
    wait_until_it_counts(lab, "witness")

    lab.kill("west")
    written["after"] = write(lab, "after")
    assert {title: text_of(lab, title) for title in written} == written
    assert request(lab, "DELETE", "before")[0] == 204


def test_a_keeper_whose_disk_is_full_acknowledges_nothing_and_comes_back_by_itself(lab):
    lab.kill("west")
    before = write(lab, "before")
    keeper = lab.pid("witness-keeper-0")
    lab.fill("witness")
    assert request(lab, "PUT", "refused", "only one place could hold this")[0] == 503

    lab.free("witness")
    after = write(lab, "after")
    assert (text_of(lab, "before"), text_of(lab, "after")) == (before, after)
    assert request(lab, "GET", "refused")[0] == 404
    assert lab.pid("witness-keeper-0") == keeper


def damage(lab, keeper, change):
    """While it is stopped. Opening the file first moves its write-ahead log into it."""
    lab.kill(keeper)
    path = lab.data_dir(keeper) / "journal.sqlite"
    sqlite3.connect(path).execute("PRAGMA wal_checkpoint").connection.close()
    before = path.read_bytes()
    path.write_bytes(after := change(before))
    assert after != before


def flip_a_delete(data):
    return data.replace(b"Flip-12", b"Flip-13")


@pytest.mark.parametrize("move", ["switch", "failover"])
def test_a_flipped_bit_in_a_keepers_file_is_mended_and_never_acted_on(make_lab, move):
    lab = make_lab()
    texts = {title: write(lab, title) for title in ("Flip-12", "Flip-13")}
    wait_for(lab.folder, "west to have both", lambda: lab.run("status")[1]["at_risk_keys"] == 0, seconds=60)
    lab.kill(*(auditors := [node.name for node in lab.nodes("west", "auditor")]))
    lab.stall("rows")
    assert request(lab, "DELETE", "Flip-12")[0] == 204
    wait_until_it_counts(lab, "west")
    damage(lab, "west-keeper-0", flip_a_delete)
    if move == "failover":
        lab.kill("east")  # So it can only be mended. As a new member it could not vote.
    lab.start("west-keeper-0")
    time.sleep(4)
    lab.start(*auditors)
    time.sleep(3)  # The time in which they could act on the flipped delete.
    lab.unstall("rows")
    assert lab.run(move, "--to", "west")[1]["outcome"] == "done"
    assert (text_of(lab, "Flip-13", "west"), request(lab, "GET", "Flip-12", site="west")[0]) == (texts["Flip-13"], 404)
    if move == "failover":
        lab.start("east")
        assert lab.run("rejoin", "--site", "east")[1]["outcome"] == "done"

    # A file that SQLite itself refuses is replaced too. Without the witness, the last move needs that keeper's vote.
    damage(lab, "west-keeper-0", lambda data: b"X" + data[1:])
    lab.start("west-keeper-0")
    deadline = time.monotonic() + 60
    while "voting" not in lab.log("west-keeper-0").read_text().rpartition("as a new member")[2]:
        assert time.monotonic() < deadline
        time.sleep(0.2)
    wait_until_it_counts(lab, "west")
    lab.kill("witness")
    assert lab.run("switch", "--to", "east")[1]["outcome"] == "done"
    assert (text_of(lab, "Flip-13"), request(lab, "GET", "Flip-12")[0]) == (texts["Flip-13"], 404)
