"""On real stores, `at_risk_seconds` and an armed failover's consent each bound what a power cut can lose."""

import itertools
import random
import time
import urllib.error
import urllib.request
from collections import namedtuple

import pytest

from siteswitch_lab import configs
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.defaults

LARGE = random.Random(0).randbytes(600_000)
Answer = namedtuple("Answer", "name status headers body")
_NAMES = (f"File-{number}" for number in itertools.count())


def call(lab, site, method, name, body=None):
    request = urllib.request.Request(f"{lab.urls(site)[0]}/media/{name}", body, method=method)
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
    except urllib.error.HTTPError as error:
        answer = error
    with answer:
        return Answer(name, answer.status, answer.headers, answer.read())


def put(lab, site, body):
    return call(lab, site, "PUT", next(_NAMES), body)


def put_until(lab, site, body, header):
    """Every try, of which the last is the first to have that header."""
    tries = []
    wait_for(lab.folder, header, lambda: tries.append(put(lab, site, body)) or header in tries[-1].headers, seconds=90)
    return tries


def read(lab, site, name):
    """The file, or the status of an answer other than 503."""

    def attempt():
        answer = call(lab, site, "GET", name)
        return answer.body if answer.status == 200 else answer.status != 503 and answer.status

    return wait_for(lab.folder, name, attempt, seconds=60)


def is_refused_for_the_limit(answer):
    return answer.status == 503 and b"at_risk_seconds" in answer.body


@pytest.fixture
def limited_lab(make_lab, monkeypatch, limit_s):
    plain = configs._config
    monkeypatch.setattr(configs, "_config", lambda *known: plain(*known) | {"at_risk_seconds": limit_s})
    return make_lab(content=False, web=1)


@pytest.mark.parametrize("limit_s", [0, 3])
def test_no_put_goes_bare_beyond_at_risk_seconds(limited_lab, limit_s):
    lab = limited_lab
    safe = {put_until(lab, "east", LARGE, "Lorewiki-Forwarded")[-1].name: LARGE}
    lab.stall("blobs")
    first = put(lab, "east", LARGE)
    assert first.status == 503 or (limit_s and "Lorewiki-Bare" in first.headers)
    refused = [first] if first.status == 503 else []
    if not refused:  # The standby trails from that put on.
        time.sleep(limit_s + 1)
        refused += [put(lab, "east", LARGE) for _ in range(3)]
        assert any(map(is_refused_for_the_limit, refused))
    assert all(answer.status == 503 for answer in refused)
    safe[put_until(lab, "east", b"small", "Lorewiki-Carried")[-1].name] = b"small"

    lab.kill("east")
    lab.unstall("blobs")
    code, failover = lab.run("failover", "--to", "west")
    assert (code, failover["complete"]) == (0, True), failover
    assert {name: read(lab, "west", name) for name in safe} == safe
    assert {read(lab, "west", answer.name) for answer in refused} == {404}
    put_until(lab, "west", b"small", "Lorewiki-Carried")
    assert is_refused_for_the_limit(put(lab, "west", LARGE))

    lab.start("east")
    wait_for(lab.folder, "the rejoin", lambda: lab.run("rejoin", "--site", "east")[0] == 0)
    tries = put_until(lab, "west", LARGE, "Lorewiki-Forwarded")
    assert limit_s or {answer.status for answer in tries[:-1]} <= {503}
    assert read(lab, "east", first.name) == (404 if first.status == 503 else LARGE)


def test_an_armed_failover_declines_a_loss_beyond_its_consent_and_then_answers_a_power_cut(make_lab):
    lab = make_lab(content=False, web=1)

    def arm(consent):
        order = "arm", "--to", "west", "--after-s", "6", "--lose-at-most", consent
        wait_for(lab.folder, "arming", lambda: lab.run(*order)[0] == 0)

    def await_the_end():
        def ended():
            status = lab.run("status", "--via", "west")[1]
            return status if not status["armed"] and (status.get("disarmed") or {}).get("reason") else None

        return wait_for(lab.folder, "the armed failover", ended, seconds=120)

    arm("0")
    lab.stall("blobs")
    bare = put_until(lab, "east", LARGE, "Lorewiki-Bare")[-1]
    lab.cut("east", "west")
    lab.cut("east", "witness")
    declined = await_the_end()["disarmed"]
    assert (declined["cause"], "would lose" in declined["reason"]) == ("declined", True), declined
    lab.heal()
    lab.unstall("blobs")
    put_until(lab, "east", b"with no operator", "Lorewiki-Carried")
    wait_for(lab.folder, "the standby", lambda: lab.run("status")[1]["at_risk_keys"] == 0)

    arm("1000")
    lab.stall("rows")
    lab.stall("blobs")
    *uncarried, carried = put_until(lab, "east", b"in the journal", "Lorewiki-Carried")
    assert call(lab, "east", "DELETE", bare.name).status == 204
    lab.kill("east")
    status = await_the_end()
    assert (status["writer"], status["disarmed"]["cause"]) == ("west", "fired"), status["disarmed"]
    put_until(lab, "west", b"with no operator", "Lorewiki-Carried")
    assert [read(lab, "west", one.name) for one in (carried, bare)] == [b"in the journal", 404]
    code, report = lab.run("report")
    assert (code, report["complete"], report["counts"].get("lost", 0) <= len(uncarried)) == (0, True, True), report
