"""The emergency of forty cells, on one machine: a few cells, each with a whole cell's edits and an auditor of its own.

    python cells.py FOLDER [CELLS [PAGES_IN_EACH [SECONDS_AWAY [DELAY_MS [CARRIED]]]]]

The harness's processes get the windows of forty cells, and each of their calls to a store is delayed, as on busy
machines. They time their calls into FOLDER/trace, and this adds those up for the failover and for the rejoin.
"""

import asyncio
import contextvars
import functools
import inspect
import os
import pkgutil
import random
import runpy
import sys
import time
from collections import defaultdict
from pathlib import Path

TIMED = """
    recovery.report.cell:read_window recovery.report.cell:examine recovery.report.cell:look_at_stores
    recovery.report.examine:flaws recovery.report.examine:with_broken_links operations.report:Reporting._vouch
    operations.report:Reporting._check_unchanged operations.failover:_check_failover operations.moves:_choose_scribe
    operations.run:Run.save recovery.promote:Promotion._take_out_lost recovery.promote:Promotion._decide
    recovery.promote:Promotion._apply_through recovery.promote:Promotion._record recovery.promote:rule_on_early
    replication.trust.watch:admit scribe.promotion:Promotions.open_writes
    operations.repair:Repairs._pass operations.repair:Repairs._list operations.rejoin:_admit
    recovery.repair.cell:_Pass._may_ask_peer recovery.repair.cell:_Pass._repair_all recovery.repair.page:settle_lost
    recovery.repair.page:make_whole recovery.repair.stranded:_gather recovery.repair.means:Means.write
    recovery.repair.listing:with_whole_links recovery.repair.listing:WaitingRoom.run recovery.repair.links:unlink
    recovery.repair.stranded:replay_write recovery.repair.means:Means.body_of replication.backlog:Backlog._look
"""
STORES = "postgres.rows:PostgresRows postgres.casebook:PostgresCasebook"
STORES += " cassandra.bodies:CassandraBodies s3.bodies:S3Bodies"
WORK = contextvars.ContextVar("work", default="-")


def serve():
    from siteswitch.network.caller import TlsNetwork
    from siteswitch.recovery.worker import CellWorker
    from siteswitch.stores import limited
    from siteswitch.stores.postgres import turns

    node, delay_s = sys.argv[sys.argv.index("serve") + 1], float(os.environ["CELLS_DELAY_MS"]) / 1000
    out = (Path(os.environ["CELLS_TRACE"]) / node).open("a", buffering=1)
    limited.share_of.__code__ = (lambda store, _: 0.1 if store == "content" else 1).__code__
    turns._OVER_ALL_SHARDS = 1

    def wrap(owner, name, label, delayed=False):
        @functools.wraps(function := getattr(owner, name))
        async def timed(*args, **options):
            began, said, failure = time.monotonic(), label(args), ""
            try:
                if delayed:
                    await asyncio.sleep(random.expovariate(1) * delay_s)
                return await function(*args, **options)
            except Exception as error:
                failure = f"!{type(error).__name__}"
                raise
            finally:
                out.write(f"{began:.3f} {time.monotonic() - began:.3f} {WORK.get()} {said}{failure}\n")

        setattr(owner, name, timed)

    wrap(CellWorker, "_do", lambda args: WORK.set(type(args[1].task).__name__) and "work")
    wrap(TlsNetwork, "call", lambda args: f"call.{type(args[2]).__name__}")
    for path in TIMED.split():
        module, _, name = path.partition(":")
        owner = pkgutil.resolve_name(f"siteswitch.{module}:{name.rpartition('.')[0]}")
        if hasattr(owner, name.rpartition(".")[2]):
            wrap(owner, name.rpartition(".")[2], lambda _, name=name: name)
    for store in (pkgutil.resolve_name(f"siteswitch.stores.{path}") for path in STORES.split()):
        for name, _ in inspect.getmembers(store, inspect.iscoroutinefunction):
            if not name.startswith("_"):
                wrap(store, name, lambda _, said=f"{store.__name__}.{name}": said, delayed=True)
    runpy.run_module("siteswitch", run_name="__main__")


def show(trace, step, origin):
    print(f"\n{step.name}: {step.end - step.start:.1f} s", step.result["counts"])
    print([(one["name"], round(one["seconds"], 2)) for one in step.result["steps"]])
    calls = defaultdict(list)
    for file in trace.iterdir():
        for began, took, work, name in (w for line in file.open() if len(w := line.split()) == 4):
            if 0 <= (at := float(began) - origin - step.start) <= step.end - step.start:
                calls[file.name.rpartition("-")[0], work, name].append((at, float(took)))
    for (role, work, name), spans in sorted(calls.items(), key=lambda item: (item[0][:2], min(item[1]))):
        if work != "-" or name in TIMED or "!" in name:
            took, last = [took for _, took in spans], max(map(sum, spans))
            times = f"mean {sum(took) / len(took):6.3f} most {max(took):6.2f} from {min(spans)[0]:5.2f} to {last:5.2f}"
            print(f"{role:15} {work:8} {name:38} {len(spans):6} x {times}")


def main(folder, cells=8, pages=10_000, away_s=40, delay_ms=20, carried=0):
    from siteswitch_lab import plan
    from siteswitch_lab.bench.emergency import survey_and_restart
    from siteswitch_lab.judge import runs
    from siteswitch_lab.judge.verdicts import PLANNED
    from siteswitch_lab.judge.workload import named_load
    from siteswitch_lab.link.conditions import COPIED_STORES
    from siteswitch_lab.servers.product import Harness

    (trace := folder / "trace").mkdir(parents=True)
    os.environ.update(CELLS_TRACE=str(trace), CELLS_DELAY_MS=str(delay_ms), SITESWITCH_NO_REPAIR="0")
    python, name_nodes, timed = Harness.python, plan.name_nodes, []
    Harness.python = lambda *args: [sys.executable, str(Path(__file__).resolve()), *python(*args)[3:]]

    def with_auditors(wanted):
        block, more = wanted[0][2].rpartition(".")[0], [site for site in plan.SITES for _ in range(cells - 2)]
        return name_nodes(wanted + [(site, "auditor", f"{block}.{250 - n}") for n, site in enumerate(more)])

    def script(trial):
        with trial.load():
            time.sleep(8)
            for store in COPIED_STORES:
                trial.fault("stall", store)
            time.sleep(30)
            trial.fault("kill", trial.writer)
            timed.append((failover := trial.failover(), trial.target.origin))
            time.sleep(away_s)
            survey_and_restart(trial, failover, COPIED_STORES)
            timed.append((trial.rejoin(), trial.target.origin))

    plan.name_nodes = with_auditors
    load = named_load("rough", pages * cells, pages * cells, 50 * cells, reads_per_write=0, on_loaded_keys=True)
    bare = {} if carried else {"carry_bytes": 0}
    with runs.lab_for(load, None, shards=cells, web=3, pages_list_files=True, **bare) as lab:
        judged = runs.run(lab, "cells", script, load, folder, untested=(PLANNED,))
    for step, origin in timed:
        show(trace, step, origin)
    print(judged.verdict, "at a load of", os.getloadavg())


if __name__ == "__main__":
    serve() if "serve" in sys.argv else main(Path(sys.argv[1]).resolve(), *map(int, sys.argv[2:]))
