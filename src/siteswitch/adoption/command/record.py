"""Puts a run of `adopt` into the history."""

import contextlib
import getpass
import secrets
import socket
import time
from collections.abc import AsyncIterator, Callable

from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol.operations import Adopt, Operation
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.site import Site

_RECORD_S = 60.0


@contextlib.asynccontextmanager
async def recorded(site: Site, order: Adopt, ending: Callable[[], Ended]) -> AsyncIterator[None]:
    """Its record has an outcome from the start, or a controller would take it for an orphan."""
    who = f"{getpass.getuser()}@{socket.gethostname()}"
    operation = Operation(f"adopt-{secrets.token_hex(5)}", order, who, time.time())
    run = Run(site, operation, Colleagues(site, ""))
    run.end(Ended("unknown", "It is still running, or was stopped before it could say how it ended."))
    await persist(run.save, _RECORD_S)
    yield
    operation.outcome = None
    run.end(ending())
    with contextlib.suppress(*FAULTS):
        await persist(run.save, _RECORD_S)
