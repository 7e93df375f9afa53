"""Getting around dead and frozen nodes, on virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from siteswitch.site import trials
from siteswitch.stores.base import NodeSilent, StoreError
from siteswitch.stores.endpoints import Connection, Endpoints
from siteswitch_lab.simulation.loop import VirtualLoop


def simulate(states, requests, at_once=1):
    """Returns the answers and the nodes that were asked."""
    asked = []

    async def request(state):
        asked.append(state)
        if state == "dead":
            raise ConnectionRefusedError
        await asyncio.sleep({"frozen": 3600, "busy": 1, "well": 0.001}[state])
        return state

    async def main():
        nodes = Endpoints("test", states, (OSError,))
        calls = []
        for _ in range(requests):
            calls.append(asyncio.create_task(nodes.call(request)))
            await (calls[-1] if at_once == 1 else asyncio.sleep(1 / at_once))
        return await asyncio.gather(*calls)

    return VirtualLoop().run(main()), asked


def test_a_dead_and_a_frozen_node_are_passed_over_and_then_shunned():
    answers, asked = simulate(["dead", "frozen", "well"], 100)
    assert answers == ["well"] * 100
    assert asked.count("dead") == asked.count("frozen") == 1


def test_busy_nodes_are_not_sent_everything_twice():
    _, asked = simulate(["busy"] * 3, 10_000, at_once=500)
    assert len(asked) < 11_500


@pytest.mark.parametrize("state", ["dead", "frozen"])
def test_no_answer_from_any_node_is_an_error(state):
    with pytest.raises(StoreError):
        simulate([state] * 3, 1)


class Uploads:
    def __init__(self, *states):
        self.nodes = Endpoints("test", states, (OSError,))
        self.events = []

    async def answer(self, state):
        await asyncio.sleep({"frozen": 30, "failing": 0.5, "slow": 3, "well": 0.001}[state])
        if state == "failing":
            raise ConnectionResetError

    async def upload(self, state):
        self.events.append("begun")
        await self.answer(state)
        self.events.append("stored")

    async def probe(self, state):
        await self.answer("frozen" if state == "frozen" else "well")

    def put(self):
        return self.nodes.call_unbroken(self.upload, self.probe, 0)


def test_a_slow_upload_is_sent_once_and_outlives_its_caller():
    async def main():
        uploads = Uploads("slow", "slow", "slow")
        await uploads.put()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(uploads.put(), 1)
        await asyncio.sleep(5)
        return uploads.events

    assert VirtualLoop().run(main()) == ["begun", "stored"] * 2


def test_a_failed_upload_goes_to_the_next_node_even_if_its_caller_has_left():
    async def main():
        uploads = Uploads("failing", "failing", "failing")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(uploads.put(), 0.1)
        await asyncio.sleep(5)
        with pytest.raises(StoreError):
            await uploads.put()
        return uploads.events

    assert VirtualLoop().run(main()) == ["begun"] * 6


def test_an_upload_to_a_frozen_node_is_given_up_quickly_and_not_sent_elsewhere():
    async def main():
        uploads, loop, waits = Uploads("frozen", "well"), asyncio.get_running_loop(), []
        for _ in range(100):
            began = loop.time()
            try:
                await uploads.put()
            except NodeSilent:
                waits.append(loop.time() - began)
            await asyncio.sleep(0.1)
        return waits, uploads.events.count("begun")

    assert VirtualLoop().run(main()) == ([pytest.approx(0.25, abs=0.02)], 100)


@pytest.mark.parametrize(("states", "least", "most"), [(("slow", "well", "well"), 3, 12), (("slow",) * 3, 200, 200)])
def test_a_node_that_answers_but_is_far_slower_is_given_few_uploads(states, least, most):
    async def main():
        uploads, loop, slow = Uploads(*states), asyncio.get_running_loop(), 0
        for _ in range(200):
            began = loop.time()
            await uploads.put()
            slow += loop.time() - began > 1
            await asyncio.sleep(1)
        return slow

    assert least <= VirtualLoop().run(main()) <= most


def test_a_caller_that_gives_up_on_closing_cancels_nobody_who_waits_for_the_opening():
    closed = []

    async def close(client):
        closed.append(client)

    async def main():
        connection = Connection(lambda: asyncio.sleep(1, "client"), close)
        waiter = asyncio.create_task(connection.get())
        await asyncio.sleep(0.1)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(connection.close(), 0.1)
        await asyncio.sleep(2)
        return waiter.result()

    assert [VirtualLoop().run(main())] == closed == ["client"]


@pytest.mark.parametrize(("silent_nodes", "problems"), [(1, 0), (4, 0), (5, 1)])
async def test_a_trial_write_passes_over_four_silent_nodes(silent_nodes, problems):
    names = []

    async def write(name):
        names.append(name)
        if len(names) <= silent_nodes:
            raise NodeSilent("the node that was asked has fallen silent")

    stores = SimpleNamespace(cells=[SimpleNamespace(bodies={"blobs": SimpleNamespace(try_write=write)})])
    trying = trials.try_write(stores, trials.Part("blobs", "blobs", (0,)), "guard", "east", lambda: None)
    assert len(await trials.attempt("east blobs", "write", trying)) == problems
    assert len(set(names)) == len(names) == min(silent_nodes + 1, 5)


def test_a_request_tries_only_four_of_many_silent_nodes():
    asked = []

    async def request(node):
        asked.append(node)
        await asyncio.sleep(3600)

    async def main():
        with pytest.raises(StoreError):
            await Endpoints("test", range(40), (OSError,)).call(request)

    VirtualLoop().run(main())
    assert len(asked) == 4


def test_the_last_of_many_nodes_to_live_is_found_and_then_always_reached():
    async def request(node):
        if node:
            raise ConnectionRefusedError

    async def main():
        nodes, outcomes = Endpoints("test", range(40), (OSError,)), []
        for _ in range(40):
            outcomes += await asyncio.gather(nodes.call(request), return_exceptions=True)
            await asyncio.sleep(0.7)
        return outcomes

    assert VirtualLoop().run(main())[10:] == [None] * 30


def test_few_uploads_are_repeated_while_every_node_fails_them_slowly():
    asked = []

    async def request(node):
        asked.append(node)
        await asyncio.sleep(0.3)
        raise ConnectionResetError

    async def main():
        nodes = Endpoints("test", range(3), (OSError,))
        for _ in range(10):
            with pytest.raises(StoreError):
                await nodes.call_unbroken(request, lambda _: asyncio.sleep(0), 0)

    VirtualLoop().run(main())
    assert len(asked) == 10 + 2 + 5  # Two repeats find that all fail, and the budget has five.


def test_lone_requests_to_a_store_that_is_slow_everywhere_are_seldom_repeated():
    _, asked = simulate(["busy"] * 40, 100)
    assert len(asked) < 150


def test_all_the_requests_at_a_node_that_freezes_go_to_another():
    async def request(state):
        await asyncio.sleep(3600 if state == "frozen" else 0.001)

    async def main():
        nodes, loop = Endpoints("test", ["frozen", "well"], (OSError,)), asyncio.get_running_loop()
        began = loop.time()
        await asyncio.gather(*(nodes.call(request) for _ in range(1000)))
        return loop.time() - began

    assert VirtualLoop().run(main()) < 0.5


def test_a_request_that_times_out_at_its_node_with_no_repeat_left_fails_as_the_store():
    asked = []

    async def request(node):
        asked.append(node)
        await asyncio.sleep(2.5)
        raise ConnectionResetError

    async def main():
        nodes = Endpoints("test", range(40), (OSError,))
        return await asyncio.gather(*(nodes.call(request) for _ in range(100)), return_exceptions=True)

    assert {type(failure) for failure in VirtualLoop().run(main())} == {StoreError}
    assert len(asked) < 150
