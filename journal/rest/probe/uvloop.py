"""Charges a process's processor time, wake-ups, calls and statements to the loop that caused them.

Start a lab with this folder on PYTHONPATH, where it stands in for uvloop, and then run ../by_loop.py.
"""

import asyncio
import contextvars
import json
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Coroutine
from pathlib import Path

sys.path.remove(str(Path(__file__).parent))
_this = sys.modules.pop("uvloop")
import uvloop  # noqa: E402

_run, counts, current = uvloop.run, Counter(), contextvars.ContextVar("loop", default="")


class Timed(Coroutine):
    def __init__(self, inner):
        self.inner, self.name = inner, getattr(inner, "__qualname__", "?")

    def step(self, method, *arguments):
        began = time.thread_time()
        try:
            return method(*arguments)
        finally:
            label = current.get() or self.name
            counts[f"ms|{label}"] += 1000 * (time.thread_time() - began)
            counts[f"steps|{label}"] += 1

    def send(self, value):
        return self.step(self.inner.send, value)

    def throw(self, *error):
        return self.step(self.inner.throw, *error)

    def __await__(self):
        return self.inner.__await__()


def make_task(loop, work, context=None, **options):
    name = getattr(work, "__qualname__", "")
    context = context or contextvars.copy_context()
    if name in ("repeat", "Rest.repeat"):
        context.run(current.set, work.cr_frame.f_locals["name"])
    elif name == "_Answerer._answer":
        call = sys.modules["siteswitch.network.answerer"]._decode_call(work.cr_frame.f_locals["body"])
        context.run(current.set, f"answering {type(call).__name__}")
    return asyncio.Task(Timed(work), loop=loop, context=context, **options)


def count(module, owner, method, label):
    if module in sys.modules:
        owner = getattr(sys.modules[module], owner)
        inner = getattr(owner, method)

        def outer(*arguments, **options):
            counts[f"{label(*arguments)}|{current.get()}"] += 1
            return inner(*arguments, **options)

        setattr(owner, method, outer)


def dump(*_):
    if not counts["installed|"]:
        counts["installed|"] = 1
        count("siteswitch.network.caller", "TlsNetwork", "call", lambda _, n, call, *a: f"rpc {type(call).__name__}")
        for method in ("fetch", "fetchval", "execute"):
            count("asyncpg", "Connection", method, lambda _, text, *a: "sql " + " ".join(text.split())[:60])
        count("siteswitch.stores.endpoints", "Endpoints", "call", lambda self, *a: f"store {self._store.split()[0]}")
    Path(f"loops-{os.getpid()}.json").write_text(json.dumps(counts | Counter({"ms|all": 1000 * time.process_time()})))


def run(main):
    async def probed():
        asyncio.get_running_loop().set_task_factory(make_task)
        signal.signal(signal.SIGUSR1, dump)
        return await asyncio.ensure_future(main)

    return _run(probed())


uvloop.run = run
