"""Logins that outlast the calls which began them.

A new connection costs its server a hundred times what a call does, and after a takeover every process needs one. If
each that came too late for its call were thrown away, a server that is short of processor time would spend all that it
has on logins that are too late again. journal/starved-machines.md has the measurements.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

import asyncpg

_OUTLASTS_S = 15.0
"""After this the next call begins anew, since the address may by now lead to another machine."""
_Login = asyncio.Task[asyncpg.Connection]


class Logins:
    def __init__(self, put_back: Callable[[asyncpg.Connection], None]) -> None:
        self._put_back = put_back
        self._left: set[_Login] = set()
        """Those whose callers have gone."""
        self._awaited: set[_Login] = set()

    async def finish(self, step: Coroutine[Any, Any, asyncpg.Connection]) -> asyncpg.Connection:
        """If the caller leaves, the step goes on, and its connection is kept for a later one."""
        login = asyncio.create_task(step)
        try:
            await asyncio.wait([login])
        except asyncio.CancelledError:
            self._left.add(login)
            limit = asyncio.get_running_loop().call_later(_OUTLASTS_S, login.cancel)
            login.add_done_callback(lambda _: limit.cancel())
            login.add_done_callback(self._keep)
            raise
        return login.result()

    def _keep(self, login: _Login) -> None:
        self._left.discard(login)
        if not login.cancelled() and not login.exception():
            self._put_back(login.result())

    async def await_one(self) -> None:
        """Returns once one that was left has ended, however it did. No two callers wait for the same."""
        if login := next(iter(self._left - self._awaited), None):
            self._awaited.add(login)
            try:
                await asyncio.wait([login])
            finally:
                self._awaited.discard(login)

    async def close(self) -> None:
        for login in self._left:
            login.cancel()
        await asyncio.gather(*self._left, return_exceptions=True)
