"""In the simulator, pauses each process and store in turn, at each moment of a command, and counts what goes wrong.

python journal/races/pauses.py SECONDS [COMMAND...]
"""

import asyncio
import itertools
import sys
from collections import Counter
from functools import partial

from siteswitch.protocol.operations import Audit, Failover, Rejoin, Switch
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

MOMENTS = (-0.2, 0, 0.05, 0.1, 0.2, 0.3, 0.4, 0.6)


async def sweep(seconds, commands, world, clients, faults, operator):
    async def ordered(order):
        operation = await operator.order(order)
        return "" if operation.outcome == "done" else operation.reason.partition(".")[0]

    async def status():
        name = f"{operator.writer}-controller-0"
        seen = await world.ask(name, world.services[name].status(), 30)
        writes = seen.sites[seen.writer].takes_writes
        lag = seen.sites[operator.standby].stores["rows"].behind_keys
        fields = {"open_findings": seen.open_findings, "at_risk_keys": seen.at_risk_keys, "behind_keys": lag}
        return " ".join(f"no {name}" for name, value in (fields | {"writes": writes or None}).items() if value is None)

    async def put():
        return (await clients.write(clients.new_put(PAGES[0]), operator.writer)).outcome.replace("acknowledged", "")

    async def get(site):
        outcome = (await clients.read(PAGES[0], site)).outcome
        return "" if outcome in ("found", "ok") else outcome

    async def dry_failover():
        operation = await operator.order(Failover(operator.standby, dry_run=True))
        return "" if operation.counts else operation.reason.partition(".")[0]

    actions = {
        "status": status,
        "put": put,
        "get": lambda: get(operator.writer),
        "get at the standby": lambda: get(operator.standby),
        "dry switch": lambda: ordered(Switch(operator.standby, dry_run=True)),
        "dry failover": dry_failover,
        "switch": lambda: ordered(Switch(operator.standby)),
        "failover": lambda: ordered(Failover(operator.standby)),
        "rejoin": lambda: ordered(Rejoin(operator.standby)),
        "audit": lambda: ordered(Audit()),
    }
    processes = {name: world.process(name) for name in world.nodes}
    for site in world.storage.sites.values():
        processes |= {server.process.name: server.process for [server] in site.servers.values()}

    async def pause(process, after):
        await asyncio.sleep(after)
        world.loop.pause(process)
        await asyncio.sleep(seconds)
        world.loop.resume(process)

    await asyncio.sleep(5)
    for command in commands or actions:
        wrong = Counter()
        for name, moment in itertools.product(processes, MOMENTS):
            while operator.writer != "east":
                await actions["switch"]()
            if command == "rejoin":
                await actions["switch"]()
                await actions["failover"]()
            await asyncio.sleep(1.5)
            await put()
            pausing = asyncio.create_task(pause(processes[name], moment + 0.2))
            await asyncio.sleep(0.2)
            if why := await actions[command]():
                wrong[name, why] += 1
            await pausing
            while world.state().sites[operator.standby].standing != "member":
                await actions["rejoin"]()
        print(f"{command}: {wrong.total()} of {len(processes) * len(MOMENTS)}")
        print("".join(f"    {count} {name}: {why}\n" for (name, why), count in wrong.items()), end="", flush=True)


print(run_script(partial(sweep, float(sys.argv[1]), sys.argv[2:]), Layout(), 0).offences)
