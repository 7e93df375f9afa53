"""Makes each request one transaction, so that it crosses the link once, and takes effect whole or not at all."""

from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from django.conf import settings
from django.db import connections, transaction

from siteswitch.django.postgresql.base import DatabaseWrapper


class RequestTransaction(ExitStack):
    """It begins with the view and ends after the other middleware, so it includes a session that is saved there."""

    def begin(self, view: Callable[..., Any]) -> None:
        exempt = getattr(view, "_non_atomic_requests", ())
        for alias in connections if getattr(settings, "SITESWITCH_ATOMIC_REQUESTS", True) else ():
            if isinstance(connections[alias], DatabaseWrapper) and alias not in exempt:
                self.enter_context(transaction.atomic(alias))

    def roll_back(self) -> None:
        error = RuntimeError("the request failed")
        self.__exit__(type(error), error, None)
