"""Runs one keeper, scribe, auditor, controller or relay as a process."""

import asyncio
import contextlib
import gc
import logging
import signal
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import msgspec
import uvloop

from siteswitch import api
from siteswitch.config import Config, Node
from siteswitch.controller.controller import Controller
from siteswitch.controller.guest import GuestController
from siteswitch.journal.keeper import Keeper
from siteswitch.journal.log import FILE_NAME, Damaged, Log
from siteswitch.journal.members import Members, follow_file
from siteswitch.journal.mending import Mender
from siteswitch.network import answerer
from siteswitch.network.caller import TlsNetwork
from siteswitch.network.calls import Handler
from siteswitch.network.rotation import TOKENS
from siteswitch.node.answering import describing, probing
from siteswitch.node.services import MADE_ANEW, SERVICES, Service, run_until_reseated
from siteswitch.runtime import metrics
from siteswitch.runtime.crawling import log_long_turns
from siteswitch.runtime.tasks import first_to_end
from siteswitch.scribe.scribe import Scribe
from siteswitch.site.wiring import open_site


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {"time": round(record.created, 3), "level": record.levelname.lower(), "node": self._node}
        line |= {name: getattr(record, name) for name in ("epoch", "operation") if hasattr(record, name)}
        return msgspec.json.encode(line | {"message": super().format(record)}).decode()


def run(config: Config, name: str, data_dir: Path) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines(name))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    gc.freeze()
    gc.set_threshold(20_000, 20, 50)
    with contextlib.suppress(asyncio.CancelledError):
        uvloop.run(_serve(config, name, data_dir))


async def _serve(config: Config, name: str, data_dir: Path) -> None:
    place, role, node = config.find(name)
    main = asyncio.current_task()
    assert main
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, main.cancel)
    TOKENS.follow(config)
    if role != "keeper":
        return await _serve_in_site(config, name)
    data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    links, path, damaged = TlsNetwork(config, place), data_dir / FILE_NAME, False

    async def host(keeper: Keeper | Mender) -> None:
        async with _hosting(config, node, keeper, describing(keeper.handle, config, name, links)):
            await first_to_end([keeper.run(), follow_file(config, place, keeper.members)])

    while True:
        try:
            if damaged:
                await host(Mender(config, name, links, path))
                damaged = False
            with contextlib.closing(Log(path)) as disk:
                await host(Keeper(config, name, links, disk))
        except Damaged as error:
            logging.error("%s is damaged (%s), so this keeper mends it from its peers", path, error)
            metrics.DAMAGE.inc()
            damaged = True
        except sqlite3.OperationalError as error:
            logging.error("the disk failed (%s), so this keeper starts again from what it holds", error)
            await asyncio.sleep(1)


async def _serve_in_site(config: Config, name: str) -> None:
    place, role, node = config.find(name)
    known = Members(config, place)
    while True:
        async with open_site(known.view(), place, follows_seats=role not in MADE_ANEW) as site:
            site.journal.members.take_over(known)
            service, known = SERVICES[role](site, name), site.journal.members
            if role == "scribe":
                site.tasks.spawn(log_long_turns())
            async with _hosting(site.config, node, service, probing(service.handle, site, name)):
                await (run_until_reseated(site, service) if role in MADE_ANEW else service.run())
        logging.info("the places have changed, so it turns to %s", " and ".join(known.view().sites))


@contextlib.asynccontextmanager
async def _hosting(
    config: Config, node: Node, service: Keeper | Mender | Service, handler: Handler
) -> AsyncIterator[None]:
    unseated = isinstance(service, GuestController)
    desk = service if isinstance(service, Controller) and not unseated else None
    async with answerer.serve(config, node, handler) as leave, api.serve(config, node, desk, unseated=unseated):
        if isinstance(service, Scribe):
            # Only a scribe has no stand-in for a call in progress: a delete that it drops has an unknown outcome.
            _before_stopping(leave, service.resign)
        yield


def _before_stopping(*steps: Callable[[], Awaitable[None]]) -> None:
    main = asyncio.current_task()
    assert main

    async def in_turn() -> None:
        for step in steps:
            await step()

    def stop() -> None:
        asyncio.ensure_future(in_turn()).add_done_callback(lambda _: main.cancel())

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop)
