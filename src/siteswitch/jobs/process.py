"""The process behind `siteswitch run`."""

import asyncio
import contextlib
import logging
import os
import shutil
import signal
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path

import uvloop

from siteswitch.config import Config, ConfigError
from siteswitch.config.secrets import environment_without
from siteswitch.jobs import warden
from siteswitch.jobs.runner import Runner
from siteswitch.network.rotation import TOKENS
from siteswitch.runtime import clock
from siteswitch.site.wiring import open_site

_OVERDUE_S = 0.25
"""Well within the rest that another site's runner takes before it starts the job."""


class Command:
    """A job that is a program, under its warden."""

    def __init__(self, command: list[str], env: dict[str, str]) -> None:
        source, self._orders = os.pipe()
        os.set_blocking(self._orders, False)
        arguments = [sys.executable, "-P", "-m", warden.__name__, *command]
        self._warden = subprocess.Popen(arguments, stdin=source, env=env, start_new_session=True)
        os.close(source)
        self._overdue: asyncio.TimerHandle | None = None

    def allow_until(self, deadline: float) -> None:
        """A warden that has not ended the job by then may be frozen. Its own end kills the job."""
        self._tell(b"%f" % deadline)
        if self._overdue:
            self._overdue.cancel()
        self._overdue = asyncio.get_running_loop().call_later(deadline + _OVERDUE_S - clock.now(), self._warden.kill)

    def terminate(self) -> None:
        self._tell(warden.TERMINATE)

    async def wait(self) -> int:
        code = await asyncio.to_thread(self._warden.wait)
        await asyncio.to_thread(warden.kill_descendants)  # The warden may itself have been killed.
        os.close(self._orders)
        return code if code >= 0 else 128 - code

    def _tell(self, line: bytes) -> None:
        with contextlib.suppress(BrokenPipeError, BlockingIOError):
            os.write(self._orders, line + b"\n")


def run(config: Config, site: str, command: list[str], grace_s: float) -> None:
    if not shutil.which(command[0]):
        raise ConfigError(f"There is no program {command[0]!r} to run.")
    logging.basicConfig(level=logging.INFO, format="siteswitch run: %(message)s")
    warden.adopt_orphans()
    uvloop.run(_run(config, site, command, grace_s))


async def _run(config: Config, site_name: str, command: list[str], grace_s: float) -> None:
    stopped = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    TOKENS.follow(config)
    async with open_site(config, site_name) as site:
        name = f"{Path(command[0]).name} on {socket.gethostname()}:{os.getpid()}"
        env = environment_without(config.tokens, config.token, config.hooks)  # A job's guard needs the others.
        runner = Runner(site, name, partial(Command, command, env), grace_s)
        runner.start()
        await stopped.wait()
        await runner.leave()
