"""Whether this process can serve, for load balancers and for its site's controllers.

It tries its own cells' stores itself, with its own connections and credentials, so the answer needs no other node. It
does so at each roll call, and all the time once it has been asked for its health.
"""

import asyncio
import contextlib
import os
import random
import socket
import zlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import GuardError, InvalidRequest
from siteswitch.guard.write.writes import Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.auditors import Troubles
from siteswitch.protocol.messages.readiness import CheckIn, Process
from siteswitch.protocol.readiness import Use
from siteswitch.protocol.ways_in import WaysIn, joined
from siteswitch.runtime import clock
from siteswitch.runtime.latest import Latest
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.introspection import Introspection
from siteswitch.site.trials import LIMIT_S, Part, attempt, parts_of, try_read, try_write

CHECK_IN_S = 2.0
_AGAIN_S: dict[Use, float] = {"read": 1.0, "write": 5.0}
_CELLS_AT_THAT_PACE = 4
_ROLL_CALL_S = 0.5
_CATCH_UP_S = 0.2
_SCRIBE = "scribe"


def _blockers(problems: list[Problem]) -> list[Problem]:
    return [replace(problem, severity="blocker") for problem in problems]


class Health:
    def __init__(self, site: Site, writer: Writer, holder_name: str, cells: Callable[[], Sequence[int]]) -> None:
        """`cells` gives those that the process calls its own, if any."""
        self._site, self._writer, self._holder, self._own = site, writer, writer.lease.holder, cells
        self._holder_name = holder_name
        self._parts = [part for part in parts_of(site.stores).values() if part.store != "cache"]
        self._found: dict[tuple[Use, str], Latest[list[Problem]]] = {
            (use, part.name): Latest(site.tasks, partial(self._try, use, part))
            for use in _AGAIN_S
            for part in self._parts
        }
        self._scribe = Latest(site.tasks, self._ask_scribe)
        self._anew = [Latest(site.tasks, self._try_new_connection)]
        """Tried at each roll call, and then for as long as they fail."""
        self._needs: list[Latest[list[Problem]]] = []
        self.fronts: set[str] = set()
        """The ways by which an application reaches this guard. A switch needs each at the other site too."""
        self.logins: list[Callable[[], WaysIn]] = []
        self._watching, self._started_at = False, clock.now()
        self._name = f"{socket.gethostname()}:{os.getpid()}/{zlib.crc32(holder_name.encode()):08x}"
        self._introspection = Introspection(site.config, self._name, site.name, "guard", site.network, site.tasks)
        self._controllers = list(site.config.places[site.name].controllers)
        self._checking_in = [
            site.tasks.spawn(repeat(f"checking in with {name}", partial(self._check_in, name), CHECK_IN_S / 2))
            for name in self._controllers
        ]

    def need(self, ask: Callable[[], Coroutine[None, None, list[Problem]]]) -> None:
        """Something besides the stores, without which this process could not serve after a move."""
        self._needs.append(Latest(self._site.tasks, ask))

    def try_login(self, log_in: Callable[[], Awaitable[object]]) -> None:
        """With the application's own role and password, where this process has them."""

        async def ask() -> list[Problem]:
            return _blockers(await attempt(f"{self._site.name} application's database", "login", log_in()))

        self._anew.append(Latest(self._site.tasks, ask))

    def watch(self) -> None:
        """Keep trying the stores from now on."""
        if not self._watching:
            self._watching = True
            self._site.tasks.spawn(self._site.journal.rest.repeat("trying the stores", self._look_again, 0.5))

    async def _look_again(self) -> None:
        await self._look("write", self._cells())
        for need in self._needs:
            await need.get(_AGAIN_S["read"])
        for anew in self._anew:
            if anew.value:
                await anew.get(_AGAIN_S["read"])

    async def problems(self, use: Use, cell: int | None) -> list[Problem]:
        """Of the stores of that cell, or else of the process's own, and for a write of the scribe too."""
        if cell is not None and not 0 <= cell < len(self._site.stores.cells):
            raise InvalidRequest(f"The cells are numbered from 0 to {len(self._site.stores.cells) - 1}.")
        self.watch()
        cells = self._cells() if cell is None else [cell]
        found = await self._look(use, cells, first_wait_s=LIMIT_S + 1)
        by_cell = {index: [each for part in found if index in part.indexes for each in found[part]] for index in cells}
        failing = readiness.failing(by_cell, own=cell is not None or bool(self._own()))
        if use == "write" and not failing:
            return await self._scribe.get(0 if self._scribe.value else 1, _ROLL_CALL_S, LIMIT_S + 1) or []
        return failing

    async def leave(self) -> None:
        for task in self._checking_in:
            task.cancel()
        call = CheckIn(await self._introspection.describe({}), 0, leaving=True)
        await self._site.journal.ask(call, _ROLL_CALL_S, nodes=self._controllers)

    def _cells(self) -> Sequence[int]:
        return self._own() or range(len(self._site.stores.cells))

    async def _look(
        self, use: Use, cells: Sequence[int], first_wait_s: float = 0, *, now: bool = False
    ) -> dict[Part, list[Problem]]:
        """A write needs whatever a read does."""
        slower = max(1, len(self._cells()) / _CELLS_AT_THAT_PACE)
        rest = self._site.journal.rest
        # At rest it tries the stores rarely, so an answer waits a little for new trials.
        waits_until = clock.now() + _CATCH_UP_S * rest.has_rested_within(_AGAIN_S["read"])

        async def at(part: Part) -> list[Problem]:
            for tried in ("read", "write") if use == "write" else ("read",):
                latest = self._found[tried, part.name]
                max_age_s = 0 if now else slower * (_AGAIN_S["read"] / 2 if latest.value else _AGAIN_S[tried])
                wait_s = first_wait_s if now else max(0, waits_until - clock.now())
                found = await latest.get(max_age_s, wait_s, first_wait_s)
                if found is None:
                    return [readiness.unchecked(f"{self._site.name} {part.name}", "it has yet to answer")]
                if found:
                    rest.stir()
                    return found
            return []

        parts = [part for part in self._parts if any(index in cells for index in part.indexes)]
        return dict(zip(parts, await together(map(at, parts)), strict=True))

    async def _try(self, use: Use, part: Part) -> list[Problem]:
        site, state = self._site, self._holder.state
        if use == "read":
            work = try_read(site.stores, part, state.sites[site.name] if state else None)
        else:
            work = try_write(site.stores, part, self._holder_name, site.name, lambda: self._holder.state)
        return await attempt(f"{site.name} {part.name}", use, work)

    async def _try_new_connection(self) -> list[Problem]:
        """A password that has been changed, or a role's limit, stops no connection that is open already."""
        site = self._site
        if not site.reconnect:
            return []
        stores, cell = site.reconnect(), random.choice(self._cells())
        try:
            found = await attempt(f"{site.name} rows {cell}", "new connection", stores.rows[cell].try_write())
        finally:
            site.tasks.spawn(stores.close())
        return _blockers(found)

    async def _ask_scribe(self) -> list[Problem]:
        async def ask() -> None:
            try:
                await self._writer.admission.expect()
            except GuardError as error:
                raise Unreachable(str(error)) from error
            if (state := self._holder.state) and state.adoptions.generation:
                for trouble in await self._site.network.call(state.scribe, Troubles(), LIMIT_S):
                    if trouble.stops_writes:
                        raise Unreachable(trouble.why)

        return await attempt(f"{self._site.name} {_SCRIBE}", "write", ask())

    async def _check_in(self, controller: str) -> None:
        """The controller holds each call until it has a roll call, so one is answered at once."""
        answered, theirs = -1, dict[str, str]()
        trials: set[asyncio.Task[object]] = set()
        with contextlib.suppress(Unreachable):
            while True:
                call = CheckIn(await self._describe(theirs), answered, trying=bool(trials))
                roll_call, theirs = await self._site.network.call(controller, call, 2 * CHECK_IN_S)
                if 0 <= answered < roll_call:
                    await self._scribe.get(0)  # A switch is near, and must not wait for every guard to connect.
                    looking = self._look("write", self._cells(), LIMIT_S + 1, now=True)
                    trials = {self._site.tasks.spawn(looking)}
                    trials |= {self._site.tasks.spawn(one.fresh()) for one in (*self._anew, *self._needs)}
                if trials:
                    _, trials = await asyncio.wait(trials, timeout=_ROLL_CALL_S)
                answered = roll_call
                await asyncio.sleep(0)

    async def _describe(self, controllers: dict[str, str]) -> Process:
        process = await self._introspection.describe(controllers)
        mine = {part.name for part in self._parts if any(index in self._cells() for index in part.indexes)}
        found = (each for (_, name), latest in self._found.items() if name in mine for each in latest.value or ())
        refused = (problem for anew in self._anew for problem in anew.value or ())
        process.problems = list({problem.where: problem for problem in (*refused, *found)}.values())
        process.problems += (problem for need in self._needs for problem in need.value or ())
        state, lapsed_s = self._holder.state, clock.now() - max(self._holder.serves_until, self._started_at)
        process.problems += readiness.of_lease(self._site.name, state, lapsed_s)
        process.ways_in = joined([WaysIn(frozenset(self.fronts)), *(logins() for logins in self.logins)])
        return process
