"""When a process refuses work, on a clock that the tests move."""

import asyncio
import socket
from collections import Counter, deque
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from siteswitch.frontends.http.loads import Loads
from siteswitch.frontends.http.server import _watch
from siteswitch.guard.http import Front
from siteswitch.runtime import clock, turns


@pytest.fixture
def skip(monkeypatch):
    now = [1000.0]
    monkeypatch.setattr(clock, "now", lambda: now[0])
    return lambda seconds: now.__setitem__(0, now[0] + seconds)


def admitted(front, kind, held, offered):
    count = 0
    for _ in range(offered):
        if limiter := front.limiter(write=kind == "write"):
            held.enter_context(limiter.live())
            count += 1
    return count


@pytest.mark.parametrize(("late_s", "taken"), [(0, 3000), (0.5, 1001), (5, 64)])
def test_a_burst_is_taken_and_a_flood_is_not(skip, late_s, taken):
    front = Waiting(None, "east")
    skip(late_s)
    with ExitStack() as held:
        assert admitted(front, "write", held, 3000) == taken


@pytest.mark.parametrize(("late_s", "taken"), [(0, 3000), (0.5, 1000), (5, 1000)])
def test_reads_are_refused_only_in_a_flood_and_take_no_room_from_writes(skip, late_s, taken):
    front = Waiting(None, "east")
    skip(late_s)
    with ExitStack() as held:
        assert admitted(front, "read", held, 3000) == taken
        assert admitted(front, "write", held, 64) == 64


def test_reads_have_a_few_places_of_their_own_for_as_long_as_writes_are_refused(skip):
    front = Waiting(None, "east")
    skip(5)
    with ExitStack() as held:
        assert admitted(front, "write", held, 100) == 64
    with ExitStack() as held:
        assert admitted(front, "write", held, 40) == 40
        assert admitted(front, "read", held, 900) == 500
        assert admitted(front, "write", held, 100) == 24
        assert [admitted(front, kind, held, 1) for kind in ("write", "read")] == [0, 0]
        skip(1.1)
        assert admitted(front, "read", held, 900) == 900


def test_writes_that_are_stuck_at_a_store_take_no_place_from_others(skip):
    front = Waiting(None, "east")
    with ExitStack() as held:
        assert admitted(front, "write", held, 100) == 100
        skip(2)
        assert admitted(front, "write", held, 100) == 64


def test_a_process_on_a_busy_machine_refuses_none_of_a_light_load(skip):
    front, in_hand = Waiting(None, "east"), deque()
    skip(5)
    for _ in range(600):  # 60 writes a second, of 1.4 s each.
        limiter = front.limiter(write=True)
        assert limiter
        in_hand.append(limiter.live())
        if len(in_hand) > 84:
            in_hand.popleft().end()
        skip(1 / 60)


@pytest.mark.parametrize(
    ("stops_s", "busy", "starved"),
    [
        ([0.45] * 2, False, True),
        ([0.45] * 9, True, False),
        ([5], False, False),
        ([0.3, *[0.02] * 30] * 5, False, False),
    ],
    ids=["slow", "busy", "frozen once", "paused now and then"],
)
async def test_only_a_process_that_is_kept_from_running_asks_to_be_passed_over(
    skip, monkeypatch, stops_s, busy, starved
):
    monkeypatch.setattr(turns, "time", SimpleNamespace(process_time=clock.now if busy else float))
    monkeypatch.setattr(turns, "asyncio", SimpleNamespace(sleep=lambda _: asyncio.sleep(0, skip(stops_s.pop()))))
    reader = SimpleNamespace(giving_way=SimpleNamespace(is_due=lambda: False))
    guard = SimpleNamespace(readable=lambda: True, filled=lambda: True, is_warm=lambda: True, reader=reader)
    front, stops_s = Waiting(guard, "east"), list(stops_s)

    async def status(path):
        return (await front.answer(make_mocked_request("GET", path))).status

    while stops_s:
        await front.turns.tick()
    assert (await status("/serving?prompt"), await status("/serving")) == (503 if starved else 200, 200)
    skip(2.1)
    assert await status("/serving?prompt") == 200
    reader.giving_way.is_due = lambda: True
    assert (await status("/serving?prompt"), await status("/serving")) == (503, 200)
    reader.giving_way.is_due, guard.is_warm = lambda: False, lambda: False
    assert (await status("/serving?prompt"), await status("/serving")) == (503, 200)


class Waiting(Front):
    site_header = "Site"
    wrong_site = None

    async def route(self, request):
        await asyncio.sleep(0)
        return web.Response()


@pytest.mark.parametrize(
    ("method", "answers"), [("GET", {200: 256}), ("HEAD", {200: 256}), ("PUT", {200: 64, 503: 192})]
)
async def test_the_reads_that_waited_out_a_stall_are_all_answered(skip, method, answers):
    front = Waiting(SimpleNamespace(epoch=lambda: 1), "east")
    request = make_mocked_request(method, "/pages/Moon")
    skip(1.2)
    responses = await asyncio.gather(*(front.answer(request) for _ in range(256)))
    assert Counter(response.status for response in responses) == answers


async def test_waiting_connections_are_accepted_and_a_calm_turn_ends_the_refusals(skip):
    front, accepted = Waiting(None, "east"), asyncio.Queue()
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as held:
        listener.setblocking(False)
        for _ in range(20):
            held.enter_context(socket.create_connection(listener.getsockname()))
        skip(5)
        assert admitted(front, "write", held, 100) == 64
        watching = asyncio.create_task(_watch(front.turns, [listener], accepted.put_nowait))
        for _ in range(20):
            held.enter_context(await accepted.get())
        watching.cancel()
        assert admitted(front, "write", held, 100) == 100


@pytest.mark.parametrize(("count", "refused"), [(256, 0), (1500, 482)])
async def test_loads_begin_a_few_at_a_time_and_only_a_flood_is_refused(skip, count, refused):
    loads, told = Loads(), []
    for number in range(count):
        loads.add(lambda too_late, number=number: told.append(too_late) or number >= 10)  # Ten clients have gone.
    await asyncio.sleep(0)
    assert told == [False] * 18
    skip(2)
    while len(told) < count:
        await asyncio.sleep(0)
    assert told[18:] == [True] * refused + [False] * (count - 18 - refused)
