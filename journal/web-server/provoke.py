"""The clients of `bench reads`, with a process stopped now and then. Counts each answer, with a refusal's reason.

python provoke.py WEB_ADDRESS PID STOPPED_S RUNNING_S
"""

import asyncio
import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import aiohttp
import uvloop

PROCESSES, WIDTH, PAGES, READS = 8, 32, 20_000, 48_000


def read(address: str, first: int) -> Counter[str]:
    answers, numbers = Counter[str](), iter(range(first, READS, PROCESSES))

    async def some(session: aiohttp.ClientSession) -> None:
        for number in numbers:
            async with session.get(f"http://{address}/pages/Page-{number % PAGES}") as answer:
                body = await answer.read()
                answers["200" if answer.status == 200 else body.decode()] += 1

    async def all_() -> None:
        async with aiohttp.ClientSession(headers={"Accept": "application/json"}) as session:
            await asyncio.gather(*(some(session) for _ in range(WIDTH)))

    uvloop.run(all_())
    return answers


def main(address: str, pid: str, stopped_s: str, running_s: str) -> None:
    began = time.monotonic()
    with ProcessPoolExecutor(PROCESSES) as pool:
        parts = [pool.submit(read, address, first) for first in range(PROCESSES)]
        while not all(part.done() for part in parts):
            time.sleep(float(running_s))
            try:
                os.kill(int(pid), signal.SIGSTOP)
                time.sleep(float(stopped_s))
            finally:
                os.kill(int(pid), signal.SIGCONT)
    print(f"{time.monotonic() - began:.1f} s", dict(sum((part.result() for part in parts), Counter[str]())))


if __name__ == "__main__":
    main(*sys.argv[1:])
