"""Runs the operator's commands and webhooks around an operation, each within its deadline, and records their results.

A hook learns of the operation as JSON. No shell is involved, so a title or a reason can never become a command.
"""

import asyncio
import contextlib
import os
import signal
import tempfile
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec

from siteswitch.config import ConfigError, Hook
from siteswitch.network.calls import Unreachable
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import operations
from siteswitch.protocol.operations import HookResult, Moment
from siteswitch.runtime import clock

_KEPT_BYTES = 300
_PIPE_BYTES = 1 << 20
_MEND = "Mend the hook, then run the same command again."


async def around(run: Run, perform: Callable[[Run], Awaitable[Ended]]) -> Ended:
    order = run.operation.order
    # A way back lies between the hooks of the switch that it undoes, and writes are down until it ends.
    if order.dry_run or run.operation.part_of:
        return await perform(run)
    if not run.operation.begun:
        await _fire(run, ("before",), None)
    failures = _failures(run, ("before",))
    # Nothing that is broken may stand in the way of an emergency.
    if failures and not run.operation.begun and not isinstance(order, operations.Failover | operations.Abort):
        ending = Ended("refused", " ".join(failures), _MEND)
        failures = []
    else:
        ending = await perform(run)
    run.close_step()
    ending = await run.stand_by(ending)
    rehearsed = isinstance(order, operations.Rehearse)
    moments: tuple[Moment, ...] = ("after", "abort") if ending.outcome == "aborted" or rehearsed else ("after",)
    await _fire(run, moments, ending)
    failures += _failures(run, moments)
    if rehearsed and failures and ending.outcome == "done":
        ending = Ended("needs_attention", ending.happened, _MEND)
    return Ended(ending.outcome, " ".join([ending.happened, *failures]), ending.next_step)


async def _fire(run: Run, moments: tuple[Moment, ...], ending: Ended | None) -> None:
    """Run the hooks that are due, all at once. A takeover repeats only unended ones."""
    operation = run.operation
    operation.hooks = [result for result in operation.hooks if result.succeeded is not None]
    ended = {(result.name, result.when) for result in operation.hooks}
    type_ = type(operation.order).__struct_config__.tag
    async with asyncio.TaskGroup() as group:
        for name, hook in run.site.config.hooks.items():
            for when in moments:
                if when in hook.when and type_ in hook.operations and (name, when) not in ended:
                    operation.hooks.append(result := HookResult(name, when))
                    group.create_task(_call(hook, _event(run, when, ending), result))
                    run.touch()


def _failures(run: Run, moments: tuple[Moment, ...]) -> list[str]:
    failed = [result for result in run.operation.hooks if result.when in moments and not result.succeeded]
    return [f"The {result.when} hook {result.name} failed ({result.detail})." for result in failed]


def _event(run: Run, when: Moment, ending: Ended | None) -> bytes:
    operation, writer, epoch = run.operation, None, None
    with contextlib.suppress(Unreachable):
        state = run.site.journal.state
        writer, epoch = state.writer, state.epoch
    event = {"when": when, "operation": operation.id, "order": operation.order, "who": operation.who}
    outcome = {"outcome": ending and ending.outcome, "reason": ending and ending.happened, "counts": operation.counts}
    return msgspec.json.encode({"format": 1, **event, **outcome, "writer": writer, "epoch": epoch})


async def _call(hook: Hook, event: bytes, result: HookResult) -> None:
    started = clock.now()
    try:
        async with asyncio.timeout(hook.timeout_s):
            ending = await (_post(hook.url.reveal(), event) if hook.url else _execute(hook.command, event))
    except TimeoutError:
        ending = False, f"it did not end within {hook.timeout_s:g} s"
    except aiohttp.ClientError as error:
        ending = False, type(error).__name__  # The message would quote the URL, which is often a secret.
    except (OSError, ValueError, ConfigError) as error:
        ending = False, str(error)
    result.succeeded, result.detail = ending
    result.seconds = clock.now() - started


async def _post(url: str, event: bytes) -> tuple[bool, str]:
    headers = {"Content-Type": "application/json"}
    async with aiohttp.request("POST", url, data=event, headers=headers, allow_redirects=False) as response:
        return 200 <= response.status < 300, f"HTTP {response.status}"


async def _execute(command: list[str], event: bytes) -> tuple[bool, str]:
    """The hook has ended when its process has. A daemon that it leaves may keep its input and output open."""
    output = _Output()
    with tempfile.TemporaryFile() as stdin, output.sink:
        stdin.write(event + b"\n")
        stdin.seek(0)
        process = await asyncio.create_subprocess_exec(
            *command, stdin=stdin, stdout=output.sink, stderr=output.sink, start_new_session=True
        )
    try:
        code = await process.wait()
    except asyncio.CancelledError:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        raise
    output.read()
    return code == 0, ": ".join([f"exit {code}", *output.tail.decode(errors="replace").strip().splitlines()[-1:]])


class _Output:
    """A pipe that is read until its last writer has gone, so that none of them blocks or gets a SIGPIPE."""

    def __init__(self) -> None:
        source, sink = os.pipe()
        os.set_blocking(source, False)
        self._source, self.sink, self.tail = os.fdopen(source, "rb", 0), os.fdopen(sink, "wb"), b""
        asyncio.get_running_loop().add_reader(source, self.read)

    def read(self) -> None:
        if not self._source.closed and (chunk := self._source.read(_PIPE_BYTES)) is not None:
            self.tail = (self.tail + chunk)[-_KEPT_BYTES:]
            if not chunk:
                asyncio.get_running_loop().remove_reader(self._source.fileno())
                self._source.close()
