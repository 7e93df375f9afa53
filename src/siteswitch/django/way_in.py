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
_parameters: dict[str, Any] = {}
"""As of the latest probe, since a password may be a token that expires."""


def announce() -> None:
    """For a process that a load balancer probes. Any other may be a job, which runs only at the writer."""
    if connection.vendor == "postgresql":
        _parameters.update({"connect_timeout": _CONNECT_S, **connection.get_connection_params()})
        guard().run(_announce)


async def _announce(opened: Guard) -> None:
    if _FRONT not in opened.health.fronts:
        opened.health.fronts.add(_FRONT)
        opened.health.try_login(partial(asyncio.to_thread, _log_in))


def _log_in() -> None:
    try:
        psycopg.connect(**_parameters).close()
    except psycopg.Error as error:
        raise StoreError(str(error)) from error
