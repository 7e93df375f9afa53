"""The client processes: the load, and sweeps that read a list of keys."""

import asyncio
import gc
import math
import multiprocessing
import signal
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from siteswitch_lab.errors import LabError
from siteswitch_lab.judge.client import Client, Target
from siteswitch_lab.judge.record import Call, Key, Phase
from siteswitch_lab.judge.worker import Worker
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.plan import cores
from siteswitch_lab.processes import allow_many_files

BYTES_PER_PROCESS = 8 << 20  # A second, as `Workload.bytes_per_second` counts them.
KEYS_PER_PROCESS = 10_000
SWEEP_WIDTH = 32

_SPAWN = multiprocessing.get_context("spawn")


def _processes(target: Target, wanted: float) -> int:
    """A lab in cells is on other machines, and leaves this one's cores to the clients."""
    return max(1, min(math.ceil(wanted * (2 if target.cells else 1)), cores() * (3 if target.cells else 2) // 4, 8))


def _work(
    parent: Connection, target: Target, workload: Workload, writer: str, index: int, count: int, path: Path
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends the load, so that the record is whole.
    allow_many_files()

    async def main() -> None:
        worker = Worker(target, workload, writer, index, count, path)
        gc.freeze()
        gc.set_threshold(20_000)  # The default's pauses, of up to 70 ms, would be counted against the site.
        parent.send("ready")
        parent.recv()
        await worker.run(parent.poll)  # The pipe closes when the parent says stop, and when it dies.

    uvloop.run(main())


@contextmanager
def generate(target: Target, workload: Workload, writer: str, stem: Path) -> Iterator[None]:
    """Keep the load on for the length of the block. On leaving it, every request has ended and is on disk."""
    for_writes = workload.writes_per_second / workload.writes_per_process
    count = _processes(target, max(for_writes, workload.bytes_per_second / BYTES_PER_PROCESS))
    pipes, processes = [], []
    try:
        for index in range(count):
            ours, theirs = _SPAWN.Pipe()
            arguments = (theirs, target, workload, writer, index, count, Path(f"{stem}-{index}.jsonl"))
            process = _SPAWN.Process(target=_work, args=arguments, daemon=True)
            process.start()
            theirs.close()
            pipes.append(ours)
            processes.append(process)
        for pipe in pipes:
            pipe.recv()
        for pipe in pipes:
            pipe.send("go")
        yield
    finally:
        for pipe in pipes:
            pipe.close()
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise LabError("A load process failed, so the record is not whole and cannot be judged.")


def send(target: Target, calls: list[Call]) -> None:
    """Make these requests, all at once."""

    async def main() -> None:
        client = Client(target)
        await asyncio.gather(*(client.read(call) if call.method == "GET" else client.write(call) for call in calls))
        await client.close()

    uvloop.run(main())


async def read_each(
    target: Target, site: str, phase: Phase, keys: list[Key], deadline: float, width: int
) -> list[Call]:
    client, calls, waiting = Client(target), [], iter(keys)

    async def read_some() -> None:
        for key in waiting:
            if target.now() > deadline:
                return
            call = Call("GET", *key, site, phase, target.now())
            await client.read(call)
            calls.append(call)

    try:
        await asyncio.gather(*(read_some() for _ in range(width)))
    finally:
        await client.close()
    return calls


def _run_sweep(target: Target, site: str, phase: Phase, keys: list[Key], deadline: float) -> list[Call]:
    return uvloop.run(read_each(target, site, phase, keys, deadline, max(SWEEP_WIDTH, 3 * target.cells)))


def sweep(target: Target, site: str, phase: Phase, keys: list[Key]) -> list[Call]:
    """Read each key once, in order. A site too slow for that leaves keys unread, which the checker notices."""
    deadline = target.now() + 60 + len(keys) / 200
    count = _processes(target, len(keys) / KEYS_PER_PROCESS)
    if count == 1:
        return _run_sweep(target, site, phase, keys, deadline)
    with ProcessPoolExecutor(count, _SPAWN) as pool:
        parts = [pool.submit(_run_sweep, target, site, phase, keys[n::count], deadline) for n in range(count)]
        return [call for part in parts for call in part.result()]
