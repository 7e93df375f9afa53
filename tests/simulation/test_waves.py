"""Writes share their calls, wait for no other write, and end by their deadline with a true answer."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import holds
from test_carried import CARRYING, Scene, offences

from siteswitch.guard import Condition, GuardError, NotFound, OutcomeUnknown, Payload, Receipt, Unavailable
from siteswitch.guard.write.admission import Admission
from siteswitch.guard.write.writes import DEADLINE_S
from siteswitch.protocol import writing
from siteswitch.protocol.journal import Fate
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.protocol.recent_puts import Heard, RecentPuts, Unread
from siteswitch.runtime import clock
from siteswitch.stores.base import NodeSilent

WEB, BODY = "east-web-0", Payload(b"<p>text</p>")


def at_each_call(scene, act):
    """`act` is awaited before each call of the web process's, to a node or a store, and again after its answer."""

    async def around(label):
        if scene.world.loop.current.name == WEB:
            await act(label)

    async def call(node, message, real):
        await around(type(message).__name__)
        reply = await real()
        await around(type(message).__name__)
        return reply

    scene.intercept(Call, call)
    scene.world.storage.weather.hold = around
    scene.ending.callback(setattr, scene.world.storage.weather, "hold", None)


async def ask(scene, work, web=WEB):
    """Returns its failure too."""
    try:
        return await scene.world.ask(web, _awaited(work, scene.world.services[web]), 100)
    except GuardError as error:
        return error


async def _awaited(work, guard):
    return await work(guard)


def put(guard, name="a", **terms):
    return guard.put("page", name, data=b"text", body=BODY, **terms)


def put_all(guard, names, **terms):
    async def timed(name):
        await put(guard, name, **terms)
        return asyncio.get_running_loop().time() - began

    began = asyncio.get_running_loop().time()
    return asyncio.gather(*map(timed, names))


async def put_a_wave(terms, scene):
    await ask(scene, put)
    await asyncio.sleep(1)
    calls = Counter()
    at_each_call(scene, lambda label: asyncio.sleep(0, calls.update({label: 0.5})))
    await ask(scene, partial(put_all, names=map(str, range(50)), **terms))
    assert (calls["Intend"], calls["Ship"], calls["rows.read"]) == (1, 1, "condition" in terms)
    assert 0 < max(calls["rows.commit"], calls["cache.evict"], calls["Confirm"]) <= 4


@pytest.mark.parametrize("terms", [{}, {"idempotency_key": "once"}, {"condition": Condition(exists=False)}], ids=str)
def test_a_wave_of_puts_shares_its_calls(terms):
    assert offences(partial(put_a_wave, terms)) == []


async def put_beside_a_slow(slow, scene):
    names, stores = list(map(str, range(20))), scene.world.services[WEB]._site.stores
    await ask(scene, partial(put_all, names=names))
    store, method = (stores.cells[0].bodies["content"], "put") if slow == "body" else (stores.rows[0], "commit")
    late = [name for name in names if (name == "3" if slow == "body" else key_hash(("page", name)) % 2 == 0)]
    real = getattr(store, method)

    async def delayed(first, *rest, **options):
        await asyncio.sleep(2 * (slow == "shard" or first[0] == ("page", "3")))
        return await real(first, *rest, **options)

    setattr(store, method, delayed)
    took = dict(zip(names, await ask(scene, partial(put_all, names=names)), strict=True))
    assert [name for name in names if took[name] > 0.5] == late


@pytest.mark.parametrize("slow", ["body", "shard"])
def test_a_slow_body_or_shard_holds_up_no_other_write(slow):
    assert offences(partial(put_beside_a_slow, slow), replace(CARRYING, shards=2)) == []


WRITES = {
    "early put": put,
    "conditional put": partial(put, condition=Condition(exists=True)),
    "bare put": lambda guard, **terms: guard.put("page", "a", data=bytes(2 * CARRYING.carry_bytes), body=BODY, **terms),
    "delete": lambda guard, **terms: guard.delete("page", "a", **terms),
}


async def hang(kind, label, answered, then, scene):
    """The call hangs before it leaves, or once it has been answered. Returns the answer, and whether it took effect."""
    first, seen, freed = await ask(scene, put), Counter(), asyncio.Event()
    await asyncio.sleep(1)

    async def act(called):
        seen[called] += 1
        if called == label and seen[called] > answered:
            await freed.wait()

    at_each_call(scene, act)
    began = scene.world.loop.now
    told = await ask(scene, WRITES[kind])
    assert DEADLINE_S - 2 <= scene.world.loop.now - began < DEADLINE_S + 0.1  # Its answer travels too.

    async def took_effect(site):
        await asyncio.sleep(10)
        found = await ask(scene, lambda guard: guard.get("page", "a"), f"{site}-web-0")
        return isinstance(found, NotFound) or found.version != first.version

    if then == "failover":
        async with scene.failed_over():
            return type(told), await took_effect("west")
    freed.set()
    return type(told), await took_effect("east")


async def reach_the_deadline(kind, label, answered, answer, then, scene):
    told, took_effect = await hang(kind, label, answered, then, scene)
    assert told is answer
    assert told is OutcomeUnknown or not took_effect


@pytest.mark.parametrize("then", ["it goes on", "failover"])
@pytest.mark.parametrize(
    ("kind", "label", "answered", "answer"),
    [
        ("early put", "Intend", True, Unavailable),
        ("early put", "Ship", True, Unavailable),
        ("early put", "content.put", False, Unavailable),
        ("early put", "rows.commit", False, OutcomeUnknown),
        ("early put", "rows.commit", True, OutcomeUnknown),
        ("early put", "cache.evict", False, OutcomeUnknown),
        ("conditional put", "rows.read", True, Unavailable),
        ("conditional put", "Ship", True, Unavailable),
        ("bare put", "Confirm", False, OutcomeUnknown),
        ("delete", "rows.preview", True, Unavailable),
        ("delete", "rows.commit", True, OutcomeUnknown),
    ],
)
def test_a_write_ends_by_its_deadline_and_is_refused_only_if_it_can_never_take_effect(
    kind, label, answered, answer, then
):
    assert offences(partial(reach_the_deadline, kind, label, answered, answer, then)) == []


async def refuse_what_has_committed(scene):
    assert await hang("conditional put", "rows.commit", True, "it goes on", scene) == (Unavailable, True)


def test_without_its_safeguard_a_write_that_has_committed_is_called_refused(monkeypatch):

    monkeypatch.setattr(writing.Try, "is_harmless", property(lambda _: True, lambda *_: None), raising=False)
    assert offences(refuse_what_has_committed) == []


async def cancel_a_write(kind, label, fate, scene):
    assert isinstance(first := await ask(scene, put), Receipt)
    await asyncio.sleep(1)
    await ask(scene, lambda guard: guard.get("page", "a"))
    tasks, reported, seen = [], [], Counter()

    async def cancel(called):
        seen[called] += 1
        # A delete or a large put first asks the scribe whether this site takes writes.
        if called == label and seen[called] > 2 * (kind in ("delete", "bare put") and label == "Intend"):
            tasks[0].cancel()

    async def write(guard):
        tasks.append(asyncio.create_task(WRITES[kind](guard)))
        await asyncio.wait(tasks)
        return tasks[0].cancelled()

    async def note(node, message, real):
        reported.extend(getattr(message, "fates", ()) if scene.world.loop.current.name == WEB else ())
        return await real()

    scene.intercept(Call, note)
    at_each_call(scene, cancel)
    assert await ask(scene, write)
    await asyncio.sleep(0.5)
    assert fate in {one for version, one in reported if version > first.version}
    found = await ask(scene, lambda guard: guard.get("page", "a"))
    assert (isinstance(found, NotFound) or found.version != first.version) == (fate == Fate.COMMITTED)


@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize(("label", "fate"), [("Intend", Fate.REFUSED), ("rows.commit", Fate.COMMITTED)])
def test_the_journal_gets_the_outcome_at_once_though_the_caller_has_gone(kind, label, fate):
    """Or the intent would hold up the watermarks until the scribe gave it up, and a commit would evict nothing."""

    assert offences(partial(cancel_a_write, kind, label, fate)) == []


async def outlast_the_client(kind, is_watched, scene):
    """Its client hangs up while it waits for the scribe, and then writes again through another process."""
    await ask(scene, put)
    freed, gone = asyncio.Event(), []

    async def hold(node, message, real):
        if message.intents and scene.world.loop.current.name == WEB:
            await freed.wait()
        return await real()

    scene.intercept(Intend, hold)
    first = asyncio.create_task(ask(scene, partial(WRITES[kind], has_hung_up=(lambda: gone) if is_watched else None)))
    await asyncio.sleep(1)
    gone.append(True)
    second = await ask(scene, put, "east-web-1")
    freed.set()
    assert isinstance(await first, Unavailable if is_watched else Receipt)
    found = await ask(scene, lambda guard: guard.get("page", "a"))
    assert (not isinstance(found, NotFound) and found.version == second.version) == is_watched


@pytest.mark.parametrize("is_watched", [True, False])
@pytest.mark.parametrize("kind", WRITES)
def test_a_write_whose_client_has_hung_up_replaces_no_later_one(kind, is_watched):
    assert offences(partial(outlast_the_client, kind, is_watched), replace(CARRYING, web_processes=2)) == []


def as_unread(scene, work):
    """Call it as the request comes. It is read once the process has heard what it missed."""
    with mock.patch.object(scene.world.loop, "current", scene.world.process(WEB)):
        came_at = clock.now()

    async def read(guard):
        await asyncio.sleep(0.4)
        return await work(guard, has_hung_up=bool, unread_since=came_at)

    return read


async def outlast_a_client_behind_a_proxy(kind, later, world, *cast):
    """Its process is frozen, and the proxy keeps the connection open after the client has gone."""
    await asyncio.sleep(4)
    await ask(scene := Scene(world, *cast), put)
    await asyncio.sleep(0.5)
    world.loop.pause(world.process(WEB))
    first = asyncio.create_task(ask(scene, as_unread(scene, WRITES[kind])))
    beside = asyncio.create_task(ask(scene, as_unread(scene, partial(put, name="quiet"))))
    await asyncio.sleep(1)
    second = await ask(scene, WRITES[later], "east-web-1")
    world.loop.resume(world.process(WEB))
    await first
    assert isinstance(await beside, Receipt) and isinstance(second, Receipt)
    found = await ask(scene, lambda guard: guard.get("page", "a"))
    return isinstance(found, NotFound) if later == "delete" else getattr(found, "version", 0) == second.version


@pytest.mark.parametrize("relays", [0, 1])
@pytest.mark.parametrize(("kind", "later"), [*((kind, "early put") for kind in WRITES), ("early put", "delete")])
def test_a_write_whose_hang_up_a_proxy_hides_replaces_no_later_one(kind, later, relays):
    layout = replace(CARRYING, web_processes=2, relays=relays)
    assert holds(partial(outlast_a_client_behind_a_proxy, kind, later), layout)


@pytest.mark.parametrize(
    "without",
    [
        (RecentPuts, "since", lambda *_: ()),
        (Heard, "unread", lambda heard, came_at: Unread(came_at, heard._moments[-1][1])),
    ],
    ids=["the scribe's comparison", "the history"],
)
def test_it_does_without_each_safeguard(monkeypatch, without):
    monkeypatch.setattr(*without)
    script = partial(outlast_a_client_behind_a_proxy, "early put", "early put")
    assert not holds(script, replace(CARRYING, web_processes=2))


async def read_the_later_request_first(scene):
    await ask(scene, put)
    await asyncio.sleep(0.5)
    earlier = as_unread(scene, put)
    await asyncio.sleep(1)
    later = as_unread(scene, put)
    await asyncio.sleep(1)
    second, first = await ask(scene, lambda guard: asyncio.gather(later(guard), earlier(guard)))
    assert first.version < second.version


def test_unread_writes_of_one_key_take_effect_in_the_order_in_which_they_came():
    assert offences(read_the_later_request_first) == []


async def try_an_unread_write_twice(scene):
    await ask(scene, put)
    await asyncio.sleep(0.5)
    work, bodies = as_unread(scene, put), scene.world.services[WEB]._site.stores.cells[0].bodies["content"]
    await asyncio.sleep(1)

    async def fail_once(*_, **__):
        bodies.put = real
        raise NodeSilent

    real, bodies.put = bodies.put, fail_once
    assert isinstance(await ask(scene, work), Receipt) and bodies.put == real


def test_an_unread_write_is_not_refused_for_its_own_earlier_try():
    assert offences(try_an_unread_write_twice) == []


async def wait_for_the_scribe_behind_a_proxy(world, *cast):
    await asyncio.sleep(4)
    scene, freed = Scene(world, *cast), asyncio.Event()
    with scene.ending:
        at_each_call(scene, lambda label: freed.wait() if label == "Intend" else asyncio.sleep(0))
        first = asyncio.create_task(ask(scene, partial(put, has_hung_up=bool)))
        await asyncio.sleep(1)
        second = await ask(scene, put, "east-web-1")
        freed.set()
        await first
    return (await ask(scene, lambda guard: guard.get("page", "a"))).version == second.version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/proxy-hides-a-hang-up.md")
def test_a_write_that_waits_for_the_scribe_while_a_proxy_hides_its_hang_up_replaces_no_later_one():
    assert holds(wait_for_the_scribe_behind_a_proxy, replace(CARRYING, web_processes=2))


async def lose_the_site_as_an_abandoned_delete_is_numbered(held_at, without, scene):
    """The delete is held until its client has hung up and put the key again. No refusal of it reaches the journal."""
    intend = Admission.intend
    if without == "the look":
        scene.ending.enter_context(mock.patch.object(Admission, "intend", lambda self, asked, *_: intend(self, asked)))
    elif without:
        scene.ending.enter_context(mock.patch.object(RecentPuts, "since", return_value=()))
    await ask(scene, put)
    freed, gone = asyncio.Event(), []

    async def hold(node, message, real):
        if bool(message.intents) == (held_at == "its intent") and scene.world.loop.current.name == WEB:
            await freed.wait()
        return await real()

    scene.intercept(Intend, hold)
    first = asyncio.create_task(ask(scene, partial(WRITES["delete"], has_hung_up=lambda: gone)))
    await asyncio.sleep(1)
    gone.append(True)
    second = await ask(scene, put, "east-web-1")
    await asyncio.sleep(0.5)
    scene.lose_outcomes()
    freed.set()
    await asyncio.wait([first], timeout=0.5)
    first.cancel()
    async with scene.failed_over():
        found = await ask(scene, lambda guard: guard.get("page", "a"), "west-web-0")
    is_kept = not isinstance(found, NotFound) and found.version == second.version
    assert is_kept == (not without or (held_at, without) == ("its preview", "the scribe's comparison"))


@pytest.mark.parametrize("held_at", ["its preview", "its intent"])
@pytest.mark.parametrize("without", [None, "the look", "the scribe's comparison"])
def test_a_failover_applies_no_abandoned_delete_to_a_later_put(held_at, without):
    script = partial(lose_the_site_as_an_abandoned_delete_is_numbered, held_at, without)
    assert offences(script, replace(CARRYING, web_processes=2)) == []


async def delete_a_busy_key(scene):
    async def put_on():
        while True:
            puts.append(asyncio.create_task(ask(scene, put, "east-web-1")))
            await asyncio.sleep(1 / 200)

    puts, putting = [], asyncio.create_task(put_on())
    for _ in range(10):
        await asyncio.sleep(0.3)
        began = asyncio.get_running_loop().time()
        assert isinstance(await ask(scene, partial(WRITES["delete"], has_hung_up=bool)), Receipt)
        assert asyncio.get_running_loop().time() - began < 0.5
    putting.cancel()
    await asyncio.gather(*puts)


def test_the_puts_of_a_busy_key_do_not_starve_its_deletes():
    assert offences(delete_a_busy_key, replace(CARRYING, web_processes=2)) == []
