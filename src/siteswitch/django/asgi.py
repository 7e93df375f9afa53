"""Under ASGI, a request's transaction lives in a thread. That thread hears of no hang-up, and it ends before the tasks
that the view has left running. These two wrappers make up for both."""

import asyncio
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any, NamedTuple

from siteswitch.django.scope import current


class _Serving(NamedTuple):
    task: asyncio.Task[Any]
    """Django cancels it when the client hangs up."""
    afterwards: ThreadPoolExecutor
    """It runs nothing until the request has committed or been undone."""


_serving: ContextVar[_Serving] = ContextVar("siteswitch ASGI request")


def expect_client() -> None:
    if (serving := _serving.get(None)) and serving.task.cancelling():
        raise asyncio.CancelledError


def following_requests(get_response_async: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(get_response_async)
    async def respond(*args: Any) -> Any:
        task, ended = asyncio.current_task(), threading.Event()
        assert task
        reset = _serving.set(_Serving(task, ThreadPoolExecutor(1, initializer=ended.wait)))
        try:
            return await get_response_async(*args)
        finally:
            ended.set()
            _serving.reset(reset)

    return respond


def outlasting_requests(submit: Callable[..., Future[Any]]) -> Callable[..., Future[Any]]:
    """asgiref refuses a task's synchronous calls once the thread that started the task has moved on."""

    @functools.wraps(submit)
    def submit_or_defer(executor: object, work: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        try:
            return submit(executor, work, *args, **kwargs)
        except RuntimeError:
            if not (serving := _serving.get(None)):
                raise
        outcome = current().outcome

        def run() -> Any:
            outcome.expect_not_undone(in_any_thread=True)
            return work(*args, **kwargs)

        return serving.afterwards.submit(run)

    return submit_or_defer
