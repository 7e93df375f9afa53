"""Getting around dead and frozen nodes, on virtual time."""

import asyncio

import pytest

from siteswitch.stores.base import StoreError
from siteswitch.stores.endpoints import Endpoints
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
