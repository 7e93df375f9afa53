"""Times writes and moves in the simulator's virtual time, at 80 ms (a simulated round trip averages 85.5 ms).

    python probe.py steady|switch|failover [--shards N] [--rate N] [--cost] [--after S] [--without CHANGE]... [--trace]

Half of the clients are at each site, and a hop to the far one takes 40 ms. A redirect goes back to the client, over
warm connections. Stores and fsyncs take no time. With --cost a message takes either end 0.1 ms of its one core, as in
journal/the-drain/many_shards.py, and the layout is that script's.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import statistics
from collections import Counter, defaultdict, deque

from siteswitch.guard import Condition, OutcomeUnknown, Payload, Refused, WrongSite
from siteswitch.protocol.operations import Failover, Switch
from siteswitch_lab.simulation import servers
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.layout import Layout, render
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.world import Gone

parser = argparse.ArgumentParser()
parser.add_argument("what")
parser.add_argument("--shards", type=int, default=1)
parser.add_argument("--rate", type=int, default=400)
parser.add_argument("--switches", type=int, default=6)
parser.add_argument("--after", type=float, default=0.3, help="from the fault to the order")
parser.add_argument("--cost", action="store_true")
parser.add_argument("--trace", action="store_true")
parser.add_argument(
    "--without", action="append", default=[], choices=["seeding", "grace", "glance", "telling", "lease"]
)
args = parser.parse_args()
KINDS = {"put": 12, "conditional": 4, "bare": 2, "delete": 2}
QUIET = {"Renew", "Gossip", "Marks", "Ping", "StandAside", "Inquire", "Settle"}


def ms(seconds):
    return round(1000 * seconds)


def charge_for_messages(world):
    loop, send, busy_until = world.loop, world.links.send, defaultdict(float)

    def in_turn(process, then, *rest):
        if process.name not in world.nodes:
            return then(*rest)
        busy_until[process] = max(busy_until[process], loop.now) + 0.0001
        return loop.after(busy_until[process] - loop.now, process, then, *rest)

    world.links.send = lambda source, target, *rest: in_turn(source, send, source, target, in_turn, target, *rest)


def record_calls(world):
    calls, call, store_call, loop = [], world.network.call, servers.Remote._call, world.loop

    async def timed(label, target, work):
        calls.append(one := [loop.now, None, loop.current.name, target, label])
        try:
            return await work
        finally:
            one[1] = loop.now

    world.network.call = lambda node, message, s: timed(type(message).__name__, node, call(node, message, s))
    if args.trace:
        servers.Remote._call = lambda r, label, *a: timed(label, r._server.process.name, store_call(r, label, *a))
    return calls


def show_trace(calls, zero, until, keep):
    seen = Counter()
    for began, ended, caller, target, label in calls:
        if zero <= began <= until and label not in QUIET and keep(caller, label):
            seen[key := (caller.rstrip("0123456789"), target, label)] += 1
            if seen[key] <= 2:
                print(f"   {ms(began - zero):5} .. {ms(ended - zero) if ended else '-':>5} {caller} > {target} {label}")


class Load:
    def __init__(self, world):
        self.world, self.dice, self.done, self.written = world, world.dice("load"), [], deque()
        self.writer = dict.fromkeys(("east", "west"), "east")
        self.failed, self.tasks = Counter(), []

    async def run(self):
        for number in itertools.count():
            [kind] = self.dice.choices(list(KINDS), list(KINDS.values()))
            kind = "put" if kind == "delete" and len(self.written) < args.rate // 4 else kind
            name = self.written.popleft() if kind == "delete" else f"p{number}"
            self.tasks.append(asyncio.create_task(self.write(kind, name, ("east", "west")[number % 2])))
            await asyncio.sleep(1 / args.rate)

    async def write(self, kind, name, home):
        world, began, data = self.world, self.world.loop.now, b"1" * (2000 if kind == "bare" else 1)
        while True:
            hop = 0.04 * ((site := self.writer[home]) != home)
            await asyncio.sleep(hop)
            if not (guard := world.services.get(web := self.dice.choice(world.named(site, "web")))):
                return
            condition = Condition(exists=False) if kind == "conditional" else None
            if kind == "delete":
                work = guard.delete("page", name)
            else:
                work = guard.put("page", name, data=data, body=Payload(render(data)), condition=condition)
            try:
                receipt = await world.ask(web, work, 30)
            except WrongSite as error:
                await asyncio.sleep(hop)
                self.writer[home] = error.site
                continue
            except (Refused, OutcomeUnknown, Gone) as error:
                self.failed[kind, type(error).__name__] += 1
                return
            self.done.append((world.loop.now, world.loop.now + hop - began, kind, site, home, receipt.bare))
            if kind == "put":
                self.written.append(name)
            return


async def steady(world, load, calls, faults, operator):
    began, times = world.loop.now, defaultdict(list)
    for number in range(40 if args.shards == 1 else 0):
        for kind, deletes in (("transaction", 0), ("transaction that deletes", 1)):
            start = world.loop.now
            await transact(world, "east-web-0", [f"row-{number}"], deletes=deletes)
            times[kind].append(world.loop.now - start)
    await asyncio.sleep(1.5)
    for at, took, kind, _, home, _ in load.done:
        if at > began and home == "east":
            times[kind].append(took)
    for kind, took in sorted(times.items()):
        print(f"{kind}: median {ms(statistics.median(took))} ms, worst {ms(max(took))}")


async def switch(world, load, calls, faults, operator):
    for turn in range(args.switches):
        calls.clear()
        began, to = world.loop.now, ("west", "east")[turn % 2]
        ended = await operator.order(Switch(to))
        await asyncio.sleep(0.8 + load.dice.random() / 3)
        zero = next(call[0] for call in calls if call[4] == "Yield")
        parts = []
        for kind in KINDS:
            own = [one for one in load.done if one[2] == kind and one[0] > began]
            gap = max(b[0] - a[0] for a, b in itertools.pairwise(own))
            last, first = max(o[0] for o in own if o[3] != to), min(o[0] for o in own if o[3] == to)
            parts.append(
                f"{kind} {ms(gap)} ({ms(last - zero)}..{ms(first - zero)}) slowest {ms(max(o[1] for o in own))}"
            )
        went_bare = sum(one[5] for one in load.done if one[0] > began and one[2] == "put")
        asked = sum(call[4] == "AwaitCleared" and zero < call[0] < zero + 0.6 for call in calls)
        print(
            f"{ended.outcome}: gap (last..first answer after Yield): {'; '.join(parts)}; "
            f"small puts gone bare {went_bare}; AwaitCleared calls {asked}",
            flush=True,
        )
        if args.trace and not turn:
            show_trace(calls, zero, zero + 0.45, lambda who, what: "scribe" in who or who.startswith("west-web"))


async def failover(world, load, calls, faults, operator):
    with faults.isolated("east"):
        fault = world.loop.now
        await asyncio.sleep(args.after)
        order, opened = world.loop.now, {}
        calls.clear()
        failing = asyncio.create_task(operator.order(Failover("west")))

        async def first(kind, name):
            data, webs = b"1" * (2000 if kind == "bare" else 1), world.named("west", "web")
            condition = Condition(exists=False) if kind == "conditional" else None
            while True:
                guard = world.services[web := load.dice.choice(webs)]
                with contextlib.suppress(Refused):
                    put = {"data": data, "body": Payload(render(data)), "condition": condition}
                    await world.ask(
                        web, guard.delete("page", name) if kind == "delete" else guard.put("page", name, **put), 30
                    )
                    return opened.setdefault(kind, world.loop.now)
                await asyncio.sleep(0.005)

        await asyncio.gather(*(first(kind, load.written[0] if kind == "delete" else kind) for kind in KINDS))
        ended = await failing
    print(
        f"ordered {args.after} s after the fault; first answers after the order:",
        {k: ms(v - order) for k, v in opened.items()},
    )
    print(
        f"  after the fault: { {k: ms(v - fault) for k, v in opened.items()} }; complete={ended.complete};",
        ", ".join(f"{step.name} {ms(step.seconds)}" for step in ended.steps),
    )
    if args.trace:
        show_trace(
            calls,
            order,
            order + 1.2,
            lambda who, what: (who.startswith("west") and what != "Peek") or ("scribe" in who and "west" in who),
        )


async def script(world, clients, faults, operator):
    await asyncio.sleep(3)
    if args.cost:
        charge_for_messages(world)
    load, calls = Load(world), record_calls(world)
    load.tasks.append(running := asyncio.create_task(load.run()))
    await asyncio.sleep(1.5)
    if args.what == "failover":
        world.loop.call_later(0.05, running.cancel)
    await globals()[args.what](world, load, calls, faults, operator)
    print("failed:", dict(load.failed) if args.what != "failover" else "-", flush=True)
    os._exit(0)


def undo(change):
    from siteswitch.scribe import election, handoff, term, yielding

    if change == "seeding":
        handoff.voting = lambda _: {}
    elif change == "grace":
        yielding._let_finish = lambda *_: asyncio.sleep(0)
    elif change == "glance":
        election._glance = lambda *_: None
    elif change == "telling":
        send = term.Term._send
        term.Term._send = lambda t, keepers, entries: (
            (entries or keepers is t._journal.keepers) and send(t, keepers, entries)
        )
    elif change == "lease":
        term.LeaderLease.follow = lambda *_: None


for change in args.without:
    undo(change)
n = args.shards
large = {"keepers": 3, "scribes": 2, "relays": n // 4} if args.cost else {}
layout = Layout(shards=n, auditors=n, caches=n, web_processes=3 * n, carry_bytes=1000, **large)
with contextlib.suppress(RuntimeError):  # The script ends its process, or the simulator would check every key.
    run_script(script, layout, 0)
