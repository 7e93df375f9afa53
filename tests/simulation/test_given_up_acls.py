"""No give-up leaves a file public that one of the writes which it gave up may have made private."""

import asyncio
from functools import partial

import pytest
from steps import FILE
from test_carried import BARE, offences
from test_lost_keys import rejoin

from siteswitch.guard import Payload
from siteswitch.protocol.objects import Description, recorded
from siteswitch.protocol.operations import Reconcile

KEY = FILE[0], "contract"
"""The simulator's own clients do not know it, since its data is the gateway's."""


async def put(scene, text, *, public):
    body = Payload(text * BARE["padding"])
    data = Description(body.digest, '"1"', public=public).data()
    putting = scene.world.services["east-web-0"].put(*KEY, data=data, body=body, dated=True)
    return (await scene.world.ask("east-web-0", putting, 10)).version


async def served(scene):
    found = await scene.world.ask("west-web-0", scene.world.services["west-web-0"].get(*KEY), 10)
    return found.body.read()[:3], recorded(found.data, found.body.digest).public


async def give_up_the_newest(lost, public, scene):
    await put(scene, b"old", public=True)
    await asyncio.sleep(3)
    for store in ("blobs",) if lost == "its body" else ("blobs", "rows"):
        scene.ending.enter_context(scene.faults.lagging(store, 60))
    if lost == "its body, above a lost put":
        await put(scene, b"mid", public=True)
    newest = await put(scene, b"new", public=public)
    await asyncio.sleep(1)
    async with scene.failed_over():
        if lost in ("its row", "its body"):
            assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
        else:
            scene.faults.loses_data = True
            del scene.world.storage.sites["east"].bodies["blobs"].objects[KEY, newest]
    if lost not in ("its row", "its body"):
        await rejoin(scene, "needs_attention")
        assert (await scene.operator.order(Reconcile(give_up_on="east"))).outcome == "done"
    stays_public = public and lost in ("its body", "its body, at the old site too")  # Its row has shown its ACL.
    assert await served(scene) == (b"mid" if lost.endswith("put") else b"old", stays_public)
    [line] = [line for line in scene.world.storage.sites["west"].findings() if line.version == newest]
    assert line.state == "given_up" and (lost.endswith("put") or line.note.endswith("made private") != stays_public)


@pytest.mark.parametrize("public", [False, True])
@pytest.mark.parametrize("lost", ["its row", "its body", "its body, at the old site too", "its body, above a lost put"])
def test_a_give_up_leaves_a_file_public_only_if_what_it_gave_up_is_known_to_have_been(lost, public):
    assert offences(partial(give_up_the_newest, lost, public)) == []
