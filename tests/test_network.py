"""Real TLS on loopback, under the event loop that the nodes use."""

import asyncio
import functools
import os
import pickle
import signal
import socket
import ssl
import subprocess
import sys
from contextlib import asynccontextmanager, suppress

import pytest
import trustme
import uvloop

from siteswitch.config import Config, ConfigError, Node, Place, RowsConfig, Secret, Tls
from siteswitch.network import answerer, caller, frames, wills
from siteswitch.network.answerer import serve
from siteswitch.network.caller import TlsNetwork
from siteswitch.network.calls import Failed, NotDelivered, Restarting, Unreachable
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.controllers import Sync
from siteswitch.protocol.messages.keepers import AwaitCleared, Ended, Renew
from siteswitch.protocol.messages.moves import Inherit, Progress, Seize
from siteswitch.protocol.messages.uploads import TryLane
from siteswitch.stores.base import Busy, NotSent, StoreError

PATIENCE_S = 60


def on_uvloop(test):
    return functools.wraps(test)(lambda **fixtures: uvloop.run(test(**fixtures)))


def free_node():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return Node(address=f"127.0.0.1:{probe.getsockname()[1]}")


def issue(folder, name, signer, trusted):
    tls = Tls(ca_file=folder / f"{name}-ca.pem", cert_file=folder / f"{name}.pem")
    trusted.cert_pem.write_to_path(tls.ca_file)
    signer.issue_cert("siteswitch").private_key_and_cert_chain_pem.write_to_path(tls.cert_file)
    return tls


def config_for(node, tls):
    rows = [RowsConfig(primary="", password=Secret(""))]
    places = {"east": Place(keepers={"peer": node}, rows=rows), "west": Place(keepers={}, rows=rows)}
    return Config(format=1, first_writer="east", places=places, kinds={}, tls=tls)


@pytest.fixture
def authority():
    return trustme.CA()


@pytest.fixture
def tls(tmp_path, authority):
    return issue(tmp_path, "member", authority, authority)


class Link:
    """A relay that can drop traffic silently, or pass it slowly."""

    def __init__(self):
        self.dropping = False
        self.pause_s = 0
        self.connections = self.bytes = 0

    async def relay(self, address, reader, writer):
        self.connections += 1
        far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
        await asyncio.gather(self.pump(reader, far_writer), self.pump(far_reader, writer))

    async def pump(self, reader, writer):
        with suppress(OSError, RuntimeError):
            while data := await reader.read(1 << 16):
                await asyncio.sleep(self.pause_s)
                if not self.dropping:
                    self.bytes += len(data)
                    writer.write(data)
        writer.close()


@asynccontextmanager
async def pair(tls, handler, caller_tls=None, link=None, place="east"):
    """Yields a function that calls `handler` through the network."""
    node = dialled = free_node()
    async with serve(config_for(node, tls), node, handler):
        if link:
            relay = await asyncio.start_server(functools.partial(link.relay, node.address), "127.0.0.1", 0)
            dialled = Node(address=f"127.0.0.1:{relay.sockets[0].getsockname()[1]}")
        net = TlsNetwork(config_for(dialled, caller_tls or tls), place)
        yield lambda message, timeout_s=PATIENCE_S: net.call("peer", message, timeout_s)
        await net.close()
        if link:
            relay.close()


def text_call(text):
    return Seize(text, (), None)


class Recorder:
    """Echoes a text, or waits as long as it is asked to."""

    def __init__(self):
        self.calls = []

    async def __call__(self, call):
        self.calls.append(call)
        if isinstance(call, AwaitCleared):
            await asyncio.sleep(call.wait_s)
            return True
        return Progress(call.operation, []) if isinstance(call, Seize) else None


@on_uvloop
async def test_calls_start_in_order_and_each_gets_its_own_reply(tls):
    handler = Recorder()
    calls = [text_call(str(number)) for number in range(5000)]
    async with pair(tls, handler) as call:
        assert await asyncio.gather(*map(call, calls)) == [Progress(c.operation, []) for c in calls]
    assert handler.calls == calls


@pytest.mark.parametrize(("place", "compressed"), [("east", False), ("west", True)])
@on_uvloop
async def test_what_calls_repeat_crosses_between_places_only_once(tls, place, compressed):
    async def echo(call):
        return Progress(call.operation, [])

    link, state = Link(), os.urandom(1000).hex()
    async with pair(tls, echo, link=link, place=place) as call:
        for text in (*(f"{state} {number}" for number in range(200)), state * 500):
            assert (await call(text_call(text))).operation == text
    assert link.bytes < 100_000 if compressed else link.bytes > 2_800_000


@on_uvloop
async def test_while_a_server_leaves_each_call_is_answered_or_known_not_to_have_run(tls):
    handler, node, calls = Recorder(), free_node(), {}
    net = TlsNetwork(config_for(node, tls))

    async def keep_calling():
        for number in range(300):
            calls[number] = asyncio.ensure_future(net.call("peer", AwaitCleared(number, 0.05), PATIENCE_S))
            await asyncio.sleep(0 if number % 10 else 0.005)

    async with serve(config_for(node, tls), node, handler) as leave:
        calling = asyncio.create_task(keep_calling())
        while len(handler.calls) < 20:
            await asyncio.sleep(0)
        await leave()
    await calling
    outcomes = await asyncio.gather(*calls.values(), return_exceptions=True)
    with pytest.raises(Restarting):
        await net.call("peer", Sync(), PATIENCE_S)
    await net.close()
    assert [AwaitCleared(number, 0.05) for number, outcome in enumerate(outcomes) if outcome is True] == handler.calls
    assert {type(outcome) for outcome in outcomes} <= {bool, Restarting}


@on_uvloop
async def test_a_slow_call_holds_up_no_other(tls):
    async with pair(tls, Recorder()) as call:
        slow = asyncio.create_task(call(AwaitCleared(0, 3600)))
        await asyncio.sleep(0)
        assert await call(Sync()) is None
        assert not slow.done()
    with pytest.raises(Unreachable, match="stopping"):
        await slow


@on_uvloop
async def test_a_call_that_times_out_may_have_run_and_its_late_reply_is_dropped(tls):
    async with pair(tls, Recorder()) as call:
        await call(Sync())
        with pytest.raises(Unreachable) as failure:
            await call(AwaitCleared(0, 0.3), 0.05)
        assert not isinstance(failure.value, NotDelivered)
        assert await call(AwaitCleared(0, 0.5)) is True


@on_uvloop
async def test_a_refused_connection_delivers_nothing_and_is_tried_again(tls):
    node, handler = free_node(), Recorder()
    net = TlsNetwork(config := config_for(node, tls))
    for _ in range(2):
        with pytest.raises(NotDelivered, match="connection refused"):
            await net.call("peer", Ping(), PATIENCE_S)
    async with serve(config, node, handler):
        await asyncio.sleep(2 * caller.RECONNECT_S)
        await net.call("peer", Sync(), PATIENCE_S)
        await net.close()
    assert handler.calls == [Sync()]


@on_uvloop
async def test_a_call_given_up_before_the_handshake_ends_is_never_sent(tls):
    handler, link = Recorder(), Link()
    link.pause_s = 0.3
    async with pair(tls, handler, link=link) as call:
        cancelled = asyncio.create_task(call(text_call("cancelled")))
        with pytest.raises(NotDelivered):
            await call(text_call("late"), 0.05)
        cancelled.cancel()
        await call(Sync())
    assert handler.calls == [Sync()]


@on_uvloop
async def test_a_silent_link_is_dropped_and_a_new_one_made(tls):
    link = Link()
    async with pair(tls, Recorder(), link=link) as call:
        await call(Sync())
        link.dropping = True
        with pytest.raises(Unreachable, match="silent") as failure:
            await call(Sync())
        assert not isinstance(failure.value, NotDelivered)
        with pytest.raises(NotDelivered, match="silent"):
            await call(Sync())
        link.dropping = False
        assert await call(Sync()) is None
    assert link.connections == 3


@on_uvloop
async def test_a_silent_link_is_dropped_even_if_every_call_gives_up_first(tls):
    link = Link()
    async with pair(tls, Recorder(), link=link) as call, asyncio.timeout(PATIENCE_S):
        await call(Sync())
        link.dropping = True
        while link.connections == 1:
            with pytest.raises(Unreachable):
                await call(Sync(), 0.01)
            await asyncio.sleep(0.2)


@on_uvloop
async def test_an_unused_link_that_died_is_replaced_before_a_call_needs_it(tls, monkeypatch):
    monkeypatch.setattr(caller, "TICK_S", 0.1)
    link = Link()
    async with pair(tls, Recorder(), link=link) as call:
        await call(Sync())
        link.dropping = True
        for _ in range(2 * (caller.IDLE_TICKS + caller.DEAD_TICKS)):
            await asyncio.sleep(caller.TICK_S)
        link.dropping = False
        monkeypatch.undo()
        assert await call(Sync()) is None
    assert link.connections == 2


@on_uvloop
async def test_a_long_call_on_a_healthy_link_survives(tls):
    async with pair(tls, Recorder()) as call:
        assert await call(AwaitCleared(0, 1.5 * caller.DEAD_TICKS * caller.TICK_S)) is True


@on_uvloop
async def test_a_large_call_on_a_slow_link_survives(tls):
    link = Link()
    link.pause_s = 0.1
    async with pair(tls, Recorder(), link=link) as call:
        assert await call(Renew("x" * (3 << 20), "east", 0, 0)) is None
    assert link.connections == 1


@pytest.mark.parametrize(
    ("error", "logged"),
    [
        (KeyError("why"), True),
        *((kind("why"), False) for kind in (Unreachable, NotDelivered, StoreError, Busy, NotSent)),
    ],
)
@on_uvloop
async def test_a_handlers_failure_keeps_its_kind_but_never_says_that_nothing_happened(tls, caplog, error, logged):
    async def handler(call):
        raise error

    async with pair(tls, handler) as call:
        with pytest.raises(Unreachable, match="why") as failure:
            await call(Sync())
    assert not isinstance(failure.value, NotDelivered | NotSent)
    assert isinstance(failure.value, Failed)
    assert all(isinstance(failure.value, kind) == isinstance(error, kind) for kind in (StoreError, Busy))
    assert bool(caplog.records) == logged


@on_uvloop
async def test_a_message_of_the_wrong_shape_fails_alone(tls):
    async with pair(tls, Recorder()) as call:
        with pytest.raises(Unreachable, match="ValidationError"):
            await call(Inherit("operation", "not an order"))
        with pytest.raises(Unreachable, match="cannot be read"):
            await call(Ping())
        assert await call(Sync()) is None


@on_uvloop
async def test_an_oversized_call_or_reply_fails_alone(tls):
    huge = "x" * frames.MAX_FRAME_BYTES

    async def handler(call):
        return [huge] if isinstance(call, Ping) else None

    async with pair(tls, handler) as call:
        with pytest.raises(NotDelivered, match="over the limit"):
            await call(text_call(huge))
        with pytest.raises(Unreachable, match="over the limit"):
            await call(Ping())
        assert await call(Sync()) is None


@on_uvloop
async def test_calls_fail_rather_than_queue_without_end(tls):
    link, large = Link(), text_call("x" * (8 << 20))
    async with pair(tls, Recorder(), link=link) as call:
        await call(Sync())
        link.pause_s = 1
        outcomes = []
        for _ in range(24):
            outcomes += await asyncio.gather(call(large, 0.01), return_exceptions=True)
        link.dropping, link.pause_s = True, 0
    assert any(isinstance(outcome, NotDelivered) and "waiting for the link" in str(outcome) for outcome in outcomes)


@pytest.mark.parametrize("stranger_is", ["caller", "server"])
@on_uvloop
async def test_a_certificate_from_another_authority_gets_nothing(tls, authority, tmp_path, stranger_is):
    handler, stranger = Recorder(), issue(tmp_path, "stranger", trustme.CA(), authority)
    server_tls, caller_tls = (tls, stranger) if stranger_is == "caller" else (stranger, tls)
    async with pair(server_tls, handler, caller_tls) as call:
        with pytest.raises(Unreachable):
            await call(Sync())
    assert handler.calls == []


@pytest.mark.parametrize(("certified", "wire"), [(False, frames.WIRE), (True, "siteswitch/999")])
@on_uvloop
async def test_a_caller_with_no_certificate_or_another_wire_gets_nothing(tls, caplog, certified, wire):
    context = ssl.create_default_context(cafile=tls.ca_file)
    context.set_alpn_protocols([wire])
    if certified:
        context.load_cert_chain(tls.cert_file)
    node, received = free_node(), b""
    async with serve(config_for(node, tls), node, Recorder()):
        with suppress(OSError, RuntimeError):
            reader, writer = await asyncio.open_connection(
                *node.address.split(":"), ssl=context, server_hostname="siteswitch"
            )
            writer.write(bytes(13))  # An empty call, which a member would be told is malformed.
            received = await reader.read(1)
    assert received == b""
    assert (f"does not speak {frames.WIRE}" in caplog.text) == certified


def test_a_node_needs_a_certificate(tls):
    with pytest.raises(ConfigError, match="cert_file"):
        TlsNetwork(config_for(free_node(), Tls(ca_file=tls.ca_file)))


TESTATOR = """
import asyncio, pickle, sys, uvloop
from siteswitch.network.caller import TlsNetwork
from siteswitch.protocol.messages.keepers import Ended

async def main(network):
    will = asyncio.create_task(network.leave_will("peer", Ended("holder", "east")))
    await asyncio.get_running_loop().run_in_executor(None, sys.stdin.readline)
    will.cancel()
    await asyncio.sleep(60)

uvloop.run(main(TlsNetwork(pickle.loads(bytes.fromhex(sys.argv[1])))))
"""


@pytest.mark.parametrize("event", ["killed", "frozen and killed", "withdrawn", "cut by a proxy"])
@on_uvloop
async def test_a_will_is_carried_out_only_when_its_process_has_ended(tls, monkeypatch, event):
    handler, node, link, arrived = Recorder(), free_node(), Link(), asyncio.Event()
    accept, executors, proxied = wills.Executor.accept, [], []
    monkeypatch.setattr(wills.Executor, "accept", lambda *a: arrived.set() or executors.append(a[0]) or accept(*a))

    async def relay(reader, writer):
        proxied.append(writer)
        await link.relay(node.address, reader, writer)

    async with serve(config_for(node, tls), node, handler), await asyncio.start_server(relay, "127.0.0.1", 0) as proxy:
        dialled = Node(address=f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}") if "proxy" in event else node
        config = pickle.dumps(config_for(dialled, tls)).hex()
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", TESTATOR, config, stdin=subprocess.PIPE)
        try:
            await asyncio.wait_for(arrived.wait(), PATIENCE_S)
            if "frozen" in event:
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(1)
            assert handler.calls == []
            if "killed" in event:
                process.kill()
            elif event == "withdrawn":
                process.stdin.write(b"\n")
            else:
                proxied[0].close()
            await asyncio.wait_for(asyncio.gather(*executors[0].tasks._running), PATIENCE_S)
            assert handler.calls == [Ended("holder", "east")] * ("killed" in event)
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()


@pytest.mark.parametrize("stolen", ["caller", "server"])
@on_uvloop
async def test_taking_an_authority_out_ends_the_connections_under_it(tmp_path, authority, stolen, monkeypatch):
    for module in (caller, answerer):
        monkeypatch.setattr(module, "RETIRE_S", 0.1, raising=False)
    thief, member = (issue(tmp_path, name, authority, authority) for name in ("thief", "member"))
    ends = (member, thief) if stolen == "caller" else (thief, member)
    monkeypatch.setattr(caller._Caller, "frame_received", deaf_to_leaving(caller._Caller.frame_received))
    async with pair(ends[0], Recorder(), ends[1]) as call:
        await call(text_call("before"))
        issue(tmp_path, "member", new := trustme.CA(), new)
        with pytest.raises(Unreachable, match=r"connection|authority"):
            await call(AwaitCleared(0, 20))
        with pytest.raises(NotDelivered):
            await call(text_call("after"))


def deaf_to_leaving(frame_received):
    return lambda self, kind, *rest: kind == frames.LEAVING or frame_received(self, kind, *rest)


@on_uvloop
async def test_taking_an_authority_out_fails_no_call_of_those_who_have_new_certificates(tmp_path, authority, tls):
    link, new = Link(), trustme.CA()
    async with pair(tls, Recorder(), link=link) as call:
        await call(text_call("before"))
        issue(tmp_path, "member", new, new)
        async with asyncio.timeout(PATIENCE_S):
            while link.connections < 2:
                assert all(await asyncio.gather(*(call(AwaitCleared(0, wait_s)) for wait_s in (0, 0.2))))


@on_uvloop
async def test_a_channel_that_is_first_used_while_the_files_are_in_mid_copy_uses_the_last_good_ones(tls):
    node = free_node()
    config, on_a_channel = config_for(node, tls), TryLane("blobs", 0)
    network, whole = caller.TlsNetwork(config), tls.cert_file.read_bytes()
    async with answerer.serve(config, node, lambda _: asyncio.sleep(0)):
        tls.cert_file.write_bytes(whole[: len(whole) // 2])
        await network.call("peer", on_a_channel, PATIENCE_S)
        tls.cert_file.write_bytes(whole)
        await network.call("peer", on_a_channel, PATIENCE_S)
        await network.close()


@on_uvloop
async def test_a_caller_of_a_level_that_has_been_shut_out_gets_no_answer(tls):
    node = free_node()
    config, call = config_for(node, tls), AwaitCleared(0, 0)
    network = caller.TlsNetwork(config_for(node, tls))
    async with answerer.serve(config, node, lambda _: asyncio.sleep(0, True)):
        assert await network.call("peer", call, PATIENCE_S)
        config.shut_out_below(LEVEL + 1)
        with pytest.raises(Unreachable, match="shut out"):
            await network.call("peer", call, PATIENCE_S)
        await network.close()
