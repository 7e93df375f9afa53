"""Runs the operator's commands and webhooks around an operation, each within its deadline, and records their results.

A move is `done` only once its `after` hooks have been told the confirmed writer. Until then they are owed, and
`duties.py` runs them when they can be.

A hook learns of the operation as JSON. No shell is involved, so a title or a reason can never become a command.
"""

import asyncio
import contextlib
import math
import os
import signal
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from itertools import product

import aiohttp
import msgspec

from siteswitch.config import Config, ConfigError, Hook
from siteswitch.config.secrets import environment_without
from siteswitch.network.calls import Unreachable
from siteswitch.operations.failover import left_for_hooks_s
from siteswitch.operations.run import Ended, Run, amend_record
from siteswitch.protocol import operations
from siteswitch.protocol.arming import HOOKS_S
from siteswitch.protocol.operations import HookResult, Moment
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime import clock

_KEPT_BYTES = 300
_PIPE_BYTES = 1 << 20
_WATCHDOG = '[ "$(timeout "$1" head -n 1)" ] || kill -s KILL -- "-$2" 2>/dev/null'
_WATCHDOG_SLACK_S = 1.0
_Emergency = operations.Failover | operations.Abort
_Move = operations.Switch | operations.Failover
_MEND = "Mend the hook, then run the same command again."
_UNWELL = "Look at the application at the site that now writes."
_OWED = "Its `after` hooks were told of no writer, since fewer than two places answer. They run again when two do."
_QUORUM_S = 30.0
_HEALTH_TRY_S, _HEALTH_AGAIN_S = 5.0, 0.25


async def around(run: Run, perform: Callable[[Run], Awaitable[Ended]]) -> Ended:
    order = run.operation.order
    # A way back lies between the hooks of the switch that it undoes, and writes are down until it ends.
    if order.dry_run or run.operation.part_of:
        return await perform(run)
    if not (run.operation.begun or run.operation.armed_by):
        await before(run)
    failures = _failures(run, ("before",))
    # Nothing that is broken may stand in the way of an emergency.
    if failures and not run.operation.begun and not isinstance(order, _Emergency):
        ending = Ended("refused", " ".join(failures), _MEND)
        failures = []
    else:
        ending = await perform(run)
        failures = _failures(run, ("before",))
    run.close_step()
    ending = await run.stand_by(ending)
    if run.operation.armed_by and not run.operation.has_step(operations.CONSENTED):
        return ending  # A hook may move the traffic or stop the old site, which is to resume.
    rehearsed = isinstance(order, operations.Rehearse)
    moments = _last_moments(order, ending)
    await fire(run, moments, ending, left_for_hooks_s(run) if isinstance(order, operations.Failover) else math.inf)
    failures += _failures(run, ("pause", "resume", *moments))
    if rehearsed and failures and ending.outcome == "done":
        ending = Ended("needs_attention", ending.happened, _MEND)
    checks = {name for name, hook in run.site.config.hooks.items() if hook.health}
    is_judged = ending.outcome == "done" or (ending.outcome == "aborted" and run.jobs_stopped_at is not None)
    if is_judged and any(one.name in checks and not one.succeeded for one in run.operation.hooks):
        ending = Ended("needs_attention", ending.happened, f"{_UNWELL} {ending.next_step}".strip())
    if ending.outcome != "refused" and is_owed(run.operation, None):
        failures.append(_OWED)
        if ending.outcome == "done":
            ending = Ended("needs_attention", ending.happened, f"Mend the links. {ending.next_step}".strip())
    return Ended(ending.outcome, " ".join([ending.happened, *failures]), ending.next_step)


def _last_moments(order: operations.AnyOrder, ending: Ended) -> tuple[Moment, ...]:
    return ("after", "abort") if ending.outcome == "aborted" or isinstance(order, operations.Rehearse) else ("after",)


def is_owed(operation: operations.Operation, writer: str | None) -> bool:
    return isinstance(operation.order, _Move) and any(result.is_owed(writer) for result in operation.hooks)


async def pay(run: Run, writer: str) -> None:
    """Runs the hooks that a move which has ended still owes, and adds that to its record."""
    operation = run.operation
    assert operation.outcome
    ending = Ended(operation.outcome, operation.reason.replace(f" {_OWED}", ""))
    moments = _last_moments(operation.order, ending)
    due = {(name, when) for name, hook in _hooks_of(run).items() for when in hook.when if when in moments}
    operation.hooks = [one for one in operation.hooks if (one.name, one.when) in due or not one.is_owed(writer)]
    # The record stays as it is until they have ended, so that a controller which dies here leaves the debt.
    await fire(run, moments, ending)

    def note(record: operations.Operation) -> None:
        told = f"Its `after` hooks have since been told that {writer} writes."
        record.hooks = operation.hooks
        record.reason = " ".join([record.reason.replace(f" {_OWED}", ""), told, *_failures(run, moments)])

    if not is_owed(operation, writer):
        await amend_record(run.site, operation.id, note)


async def before(run: Run) -> None:
    await fire(run, ("before",), limit_s=HOOKS_S if isinstance(run.operation.order, _Emergency) else math.inf)


async def fire(run: Run, moments: tuple[Moment, ...], ending: Ended | None = None, limit_s: float = math.inf) -> bool:
    """Run the hooks that are due, by their `order`, and return whether all succeeded. A takeover repeats only unended
    and owed ones. Once a failure has stopped the operation, later hooks that would have prepared it are left out."""
    operation = run.operation
    if operation.order.dry_run:
        return True
    hooks = _hooks_of(run)
    may_stop = moments in (("before",), ("pause",)) and not isinstance(operation.order, _Emergency)
    holds_requests = moments in (("pause",), ("resume",))  # The switch has only just heard from a quorum.
    has_moved = isinstance(operation.order, _Move) and ending and ending.outcome in ("done", "needs_attention")
    operation.hooks = [result for result in operation.hooks if result.succeeded is not None]
    deadline, patience_s = clock.now() + limit_s, min(_QUORUM_S, limit_s / 2) if has_moved else 0
    for turn in sorted({hook.order for hook in hooks.values() if set(hook.when) & set(moments)}):
        if may_stop and _failures(run, moments):
            break
        if not holds_requests:
            asked_at = clock.now()
            with contextlib.suppress(Unreachable):
                await run.state(patience_s)
            patience_s -= clock.now() - asked_at
            deadline += 0 if has_moved else clock.now() - asked_at  # Only a failover's answer has a time to keep.
        writer = state.writer if (state := run.confirmed_state) else None
        async with asyncio.TaskGroup() as group:
            for (name, hook), when in product(hooks.items(), moments):
                earlier = [one for one in operation.hooks if (one.name, one.when) == (name, when)]
                if hook.order == turn and when in hook.when and all(writer and one.is_owed(writer) for one in earlier):
                    result = HookResult(name, when, writer=writer)
                    operation.hooks = [*(one for one in operation.hooks if one not in earlier), result]
                    timeout_s = min(hook.timeout_s, max(deadline - clock.now(), 0))
                    group.create_task(_call_and_count(run, hook, _event(run, when, ending), result, timeout_s))
                    run.touch()
    return not _failures(run, moments)


def _hooks_of(run: Run) -> dict[str, Hook]:
    type_ = type(run.operation.order).__struct_config__.tag
    return {name: hook for name, hook in run.site.config.hooks.items() if type_ in hook.operations}


def longest_s(config: Config, moments: tuple[Moment, ...]) -> float:
    """How long one of these hooks can run on after its controller has frozen."""
    limits = [hook.timeout_s for hook in config.hooks.values() if set(hook.when) & set(moments)]
    return max(limits, default=0) + _WATCHDOG_SLACK_S


def _failures(run: Run, moments: tuple[Moment, ...]) -> list[str]:
    failed = [result for result in run.operation.hooks if result.when in moments and not result.succeeded]
    return [f"The {result.when} hook {result.name} failed ({result.detail})." for result in failed]


def _event(run: Run, when: Moment, ending: Ended | None) -> bytes:
    operation, state = run.operation, run.confirmed_state
    writer, epoch = (state.writer, state.epoch) if state else (None, None)
    if when == "before" and operation.armed_by:  # Its epoch is open, but such a hook may stop the site that is named.
        writer, epoch = run.site.peer_name, epoch_of(operation.position)
    event = {"when": when, "operation": operation.id, "order": operation.order, "who": operation.who}
    outcome = {"outcome": ending and ending.outcome, "reason": ending and ending.happened, "counts": operation.counts}
    return msgspec.json.encode({"format": 1, **event, **outcome, "writer": writer, "epoch": epoch})


async def _call_and_count(run: Run, hook: Hook, event: bytes, result: HookResult, timeout_s: float) -> None:
    await _call(run.site.config, hook, event, result, timeout_s)
    if hook.health and result.seconds >= _HEALTH_AGAIN_S:  # One that passes at once may have been able to for long.
        run.count_job_pause()


async def _call(config: Config, hook: Hook, event: bytes, result: HookResult, timeout_s: float) -> None:
    started = clock.now()
    try:
        async with asyncio.timeout(timeout_s):
            if hook.url:
                ending = await _post(hook.url.reveal(), event)
            elif hook.health:
                ending = await _await_health(hook, msgspec.json.decode(event)["writer"], result)
            else:
                ending = await _execute(hook.command, event, timeout_s, environment_without(config))
    except TimeoutError:
        ending = False, f"it did not end within {round(timeout_s, 2):g} s"
        if hook.health and result.detail:
            ending = False, f"it was not healthy within {round(timeout_s, 2):g} s: {result.detail}"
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


async def _await_health(hook: Hook, writer: str | None, result: HookResult) -> tuple[bool, str]:
    """A redirect is no pass, since it may lead to the other site. The result shows each try's answer meanwhile."""
    if writer is None or writer not in hook.health:
        return False, "it has no URL for a confirmed writer"
    url, timeout = hook.health[writer].reveal(), aiohttp.ClientTimeout(_HEALTH_TRY_S)
    while True:
        try:
            async with aiohttp.request("GET", url, allow_redirects=False, timeout=timeout) as response:
                result.detail = f"HTTP {response.status}"
                if 200 <= response.status < 300:
                    return True, result.detail
        except (aiohttp.ClientError, TimeoutError) as error:
            result.detail = type(error).__name__
        await asyncio.sleep(_HEALTH_AGAIN_S)


async def _execute(command: list[str], event: bytes, timeout_s: float, env: dict[str, str]) -> tuple[bool, str]:
    """The hook has ended when its process has. A daemon that it leaves may keep its input and output open."""
    output = _Output()
    with tempfile.TemporaryFile() as stdin, output.sink:
        stdin.write(event + b"\n")
        stdin.seek(0)
        process = await asyncio.create_subprocess_exec(
            *command, stdin=stdin, stdout=output.sink, stderr=output.sink, env=env, start_new_session=True
        )
    try:
        async with _watched(process.pid, timeout_s):
            code = await process.wait()
    except BaseException:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        raise
    output.read()
    return code == 0, ": ".join([f"exit {code}", *output.tail.decode(errors="replace").strip().splitlines()[-1:]])


@contextlib.asynccontextmanager
async def _watched(group: int, timeout_s: float) -> AsyncIterator[None]:
    """No hook outlives its controller, or its time if that is frozen: it could take effect after those that undo it."""
    limit = f"{timeout_s + _WATCHDOG_SLACK_S:f}"
    watchdog = await asyncio.create_subprocess_exec(
        "/bin/sh", "-c", _WATCHDOG, "watchdog", limit, str(group), stdin=asyncio.subprocess.PIPE, start_new_session=True
    )
    try:
        yield
    finally:
        await watchdog.communicate(b"ended\n")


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
