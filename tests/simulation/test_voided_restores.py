"""A rejoin carries over the requests of a voided history. Then a database goes back to a backup from before it."""

import asyncio
from functools import partial

import pytest
from steps import holds
from test_voided_deletes import alone_after, head, send

from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import Stage


async def resend_after_a_restore(unseen, restored, *cast):
    stage, restores = Stage(*cast), []
    await send(stage, "east")

    async def back_up():
        restores.append(stage.back_up(restored))

    async with alone_after(stage, "west", unseen, once_back=back_up) as attempts:
        if unseen == ["delete"]:
            await send(stage, "west")
    before = head(stage)
    await restores[0]()
    await asyncio.sleep(15)
    if restored == "east":
        assert (await stage.order(Switch("east"))).outcome == "done"
    resend = await stage.clients.write(attempts[0].change, restored, resend=True)
    return head(stage) == before and resend.version == attempts[0].version


@pytest.mark.parametrize("restored", ["west", "east"])
@pytest.mark.parametrize("unseen", [["delete"], ["delete", "put"], ["put", "delete"]], ids="-".join)
def test_a_resend_after_a_restore_gets_its_first_answer_and_changes_nothing(unseen, restored):
    assert holds(partial(resend_after_a_restore, unseen, restored), Layout())


async def read_after_a_restore(*cast):
    stage, restores = Stage(*cast), []
    await send(stage, "east")
    async with alone_after(stage, "west", ["delete"]):
        restores.append(stage.back_up("west"))
    assert head(stage).deleted
    await restores[0]()
    await asyncio.sleep(15)
    return head(stage).deleted


def test_a_delete_of_the_voided_history_outlasts_a_restore():
    assert holds(read_after_a_restore, Layout())
