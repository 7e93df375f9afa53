"""How the benchmark's machine deals with its readers."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from siteswitch_lab import lifecycle
from siteswitch_lab.judge.client import Target
from siteswitch_lab.judge.record import NOT_CONNECTED, Call
from siteswitch_lab.plan import Options, Plan, name_nodes
from siteswitch_lab.scale import service, sweeps
from siteswitch_lab.scale.crowd import Crowd

pytestmark = pytest.mark.unrepaired


def crowd_of_two(folder):
    host = "127.{}.{}.2".format(*lifecycle.free_block())
    nodes = name_nodes([("clients", "reader", host)] * 2)
    lab = SimpleNamespace(plan=Plan(options=Options(), nodes=nodes), secret=lambda _: "token")
    target = Target({"east": [f"http://{host}:1"]}, time.monotonic() - 1000)
    return Crowd(SimpleNamespace(lab=SimpleNamespace(folder=lab), folder=folder, now=target.now)), lab, nodes, target


async def test_a_survey_has_the_records_clock_and_also_the_keys_of_a_dead_reader(tmp_path):
    crowd, lab, (alive, _), target = crowd_of_two(tmp_path)
    keys, given = [("page", f"Page-{number}") for number in range(10)], []

    def obey(question):
        given.extend(question["sweep"]["keys"])
        return sweeps.obey(question["sweep"])

    async with await service.listen(lab, alive.host, alive.port(), obey):
        before = target.now()
        calls = await asyncio.to_thread(crowd.sweep, target, "east", "survey", keys)
    assert len(given) == 5 and sorted((call.kind, call.key) for call in calls) == keys
    assert all(before <= call.sent <= call.end <= target.now() and call.status == NOT_CONNECTED for call in calls)


async def test_a_silent_reader_is_sent_no_backlog_until_it_answers_and_then_each_key_once(tmp_path):
    crowd, lab, (node, _), _ = crowd_of_two(tmp_path)
    sent = []

    def answer(order):
        sent.append(order["news"])
        crowd._tell(Call("PUT", "page", "Page-1", "east", version=len(sent), write=7))
        crowd._stopping = len(sent) >= 4
        return {"life": "", "shares": [], "under_way": 0, "counts": [], "doubtful": []} if len(sent) >= 4 else None

    async with await service.listen(lab, node.host, node.port(), answer), service.session(lab, 60) as session:
        await crowd._tend(session, crowd._readers[0])
    assert sent == [[], [], [], [], [[2, 4, 7]]]
