"""One process of the load generator. It is open-loop: a request leaves when it is due, whatever became of the last."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import msgspec

from siteswitch_lab.judge import bodies, record
from siteswitch_lab.judge.client import Client, Target
from siteswitch_lab.judge.record import NO_VERSION, SHED, Call, Key
from siteswitch_lab.judge.workload import Chooser, Workload

MAX_IN_FLIGHT_PER_SITE = 2000  # Per site, so that a frozen site cannot starve the other.
TICK_SECONDS = 0.002
READ_BACK_SHARE = 0.1
HTML_SHARE = 0.2
NEEDLESS_RESEND_SHARE = 0.2
MAX_RESENDS = 3
PROMPT_RESEND_SECONDS = 0.2


async def _waited_to_try_again(call: Call, resends: int) -> bool:
    if again := not (call.acknowledged or 400 <= call.status < 500) and call.attempt < resends:
        await asyncio.sleep(PROMPT_RESEND_SECONDS)
    return again


class Worker:
    def __init__(self, target: Target, workload: Workload, writer: str, index: int, count: int, path: Path) -> None:
        self._target, self._workload, self._count, self._path = target, workload, count, path
        self._choose = Chooser(workload, index, count)
        self._offset = index / count
        self._client = Client(target, workload.patience_seconds)
        self._writer, self._epoch = writer, 0
        self._last_write = bodies.fresh_write() + bodies.DENSE * workload.dense_text
        self._versions: dict[Key, int] = {}
        self._in_flight: Counter[str] = Counter()
        self._finished: list[Call] = []
        self._stopping = asyncio.Event()

    async def run(self, told_to_stop: Callable[[], bool]) -> None:
        workload, now = self._workload, self._target.now
        interval = self._count / workload.writes_per_second
        began = now()
        due = began + interval * self._offset
        last_due = due + min(workload.max_seconds, workload.max_writes / workload.writes_per_second)
        reads_owed = 0.0
        try:
            async with asyncio.TaskGroup() as tasks:
                while due < last_due and not told_to_stop():
                    while due <= min(now(), last_due):
                        tasks.create_task(self._write(round(due, 6)))
                        reads_owed += workload.reads_per_write
                        while reads_owed >= 1:
                            site = self._choose.random.choice(list(self._target.urls))
                            tasks.create_task(self._read(self._choose.next_read(), site))
                            reads_owed -= 1
                        due += interval / workload.surges.times_at(due - began)
                    if len(self._finished) > 500:
                        self._flush()
                    await asyncio.sleep(max(TICK_SECONDS, min(due - now(), 0.1)))
                self._stopping.set()
        finally:
            self._flush()
            await self._client.close()

    def _flush(self) -> None:
        record.append(self._path, self._finished, Call)
        self._finished = []

    async def _write(self, due: float) -> None:
        choose, workload = self._choose, self._workload
        method, key = choose.next_write()
        self._last_write += 1
        site = self._target.other(self._writer) if choose.chance(workload.stray_share) else self._writer
        call = Call(method, *key, site, start=due, write=self._last_write)
        if method == "PUT":
            call.size = choose.size_of(call.kind)
            call.media = choose.listed_files() if call.kind == "page" else None
        if choose.chance(workload.conditional_share):
            if workload.reads_before_editing:
                await self._read(key, self._writer)
                call.start = self._target.now()
            call.expects = self._versions.get(key, NO_VERSION if method == "PUT" else None)
        idempotent = choose.chance(workload.idempotent_share)
        unanswered = False
        while True:
            await self._send(call, lambda sent: self._client.write(sent, idempotent=idempotent))
            if call.acknowledged:
                await self._after_acknowledgement(call)
            unanswered = not call.acknowledged and (unanswered or not call.refused)
            again = unanswered or (call.acknowledged and choose.chance(NEEDLESS_RESEND_SHARE))
            if workload.prompt_resends:
                again = await _waited_to_try_again(call, workload.prompt_resends)
            else:
                again = idempotent and again and call.attempt < MAX_RESENDS and await self._waited_to_resend()
            if not (idempotent and again):
                return
            fresh = Call(method, *key, self._writer, start=self._target.now(), attempt=call.attempt + 1, size=call.size)
            call = msgspec.structs.replace(fresh, write=call.write, media=call.media, expects=call.expects)

    async def _waited_to_resend(self) -> bool:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._stopping.wait(), self._choose.random.uniform(0.1, 6))
        return not self._stopping.is_set()

    async def _after_acknowledgement(self, call: Call) -> None:
        key = (call.kind, call.key)
        if call.epoch is not None and call.epoch >= self._epoch and not call.attempt:
            self._writer, self._epoch = call.site, call.epoch
        if call.method == "DELETE":
            self._versions.pop(key, None)
            await asyncio.gather(*(self._read(key, site) for site in self._target.urls))
            return
        self._versions[key] = call.version
        self._choose.note_written(key)
        if self._choose.chance(READ_BACK_SHARE):
            await self._read(key, call.site)

    async def _read(self, key: Key, site: str, attempt: int = 0) -> None:
        call = Call("GET", *key, site, start=self._target.now(), attempt=attempt)
        await self._send(call, lambda sent: self._client.read(sent, as_html=self._choose.chance(HTML_SHARE)))
        if call.status == 200:
            self._versions[key] = call.version
        elif call.status == 404:
            self._versions.pop(key, None)
        elif await _waited_to_try_again(call, self._workload.prompt_resends):
            await self._read(key, site, attempt + 1)

    async def _send(self, call: Call, request: Callable[[Call], Coroutine[Any, Any, None]]) -> None:
        site = call.site
        if self._in_flight[site] >= MAX_IN_FLIGHT_PER_SITE:
            call.status, call.sent, call.end = SHED, call.start, call.start
        else:
            self._in_flight[site] += 1
            await request(call)
            self._in_flight[site] -= 1
        self._finished.append(call)
