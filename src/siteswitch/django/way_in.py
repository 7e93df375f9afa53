"""Tells the controllers that this process is a server, and lets a switch try the application's own login."""

import asyncio
from functools import partial
from typing import Any

import psycopg
from django.db import connection

from siteswitch.django.scope import guard
from siteswitch.guard import Guard
from siteswitch.runtime.faults import StoreError

_FRONT = "Django server"
_CONNECT_S = 5


def announce() -> None:
    """For a process that a load balancer probes. Any other may be a job, which runs only at the writer."""
    if connection.vendor == "postgresql":
        guard().run(partial(_announce, {"connect_timeout": _CONNECT_S, **connection.get_connection_params()}))


async def _announce(parameters: dict[str, Any], opened: Guard) -> None:
    if _FRONT not in opened.health.fronts:
        opened.health.fronts.add(_FRONT)
        opened.health.try_login(partial(asyncio.to_thread, _log_in, parameters))


def _log_in(parameters: dict[str, Any]) -> None:
    try:
        psycopg.connect(**parameters).close()
    except psycopg.Error as error:
        raise StoreError(str(error)) from error
