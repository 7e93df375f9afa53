"""Makes each request one transaction, so that it crosses the link once, and takes effect whole or not at all.

The view runs in `atomic`, as under `ATOMIC_REQUESTS`. Its commit is held back until the other middleware has run, so it
includes a session that is saved there.
"""

import secrets
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any

import redis
from django.conf import settings
from django.db import InterfaceError, OperationalError, connections, transaction
from django.http import HttpRequest

from siteswitch.django.clients import expect_client, hang_up_of, hides_its_wait, take_in_the_rest
from siteswitch.django.outcome import Outcome
from siteswitch.django.postgresql.holding import HoldingWrapper
from siteswitch.guard import GuardError, Key, OutcomeUnknown, SyncGuard, Unavailable
from siteswitch.network.hang_ups import waited_s

_SAFE_METHODS = ("GET", "HEAD", "OPTIONS", "TRACE")
_OUTAGES = (OperationalError, InterfaceError, redis.ConnectionError, redis.TimeoutError)
_GRACE_S = 5.0
"""A request may commit for this long after it came, whatever its client does, so closing a tab undoes no usual save."""


class RequestTransaction:
    def __init__(self, request: HttpRequest, outcome: Outcome, guard: SyncGuard) -> None:
        self._guard = guard
        self.client = request.META.get("gunicorn.socket")
        self.has_hung_up = hang_up_of(request.META)
        self._unread = [request] if self.has_hung_up and hides_its_wait(request.META) else []
        self._grace_ends = 0.0
        """The wait in the queue counts too, so a request whose age is not known has no grace."""
        if self.client and not hides_its_wait(request.META):
            self._grace_ends = time.monotonic() - waited_s(self.client) + _GRACE_S
        self.outcome, self.is_safe = outcome, request.method in _SAFE_METHODS
        self.raised: GuardError | None = None
        """An error of the guard that the view, or a middleware, did not catch."""
        self.lacked: Unavailable | None = None
        """Why a file that its page needs could not be read."""
        self.rolled_back = False
        """The view's work is undone."""
        self.view_raised = False
        self.undid_a_block = False
        """The view has rolled back a block of its own, and answered for that itself."""
        self.broke_late = False
        """Something raised after the view had returned."""
        self.dropped = False
        """That has undone writes which the view took for done."""
        self.lent: list[HoldingWrapper] = []
        """The connections whose transactions other threads may add to, while they hold `lending`."""
        self.lending = threading.Lock()
        self._returned = self._saves = self._autocommits = False
        self.is_open = True
        self._closing = threading.Lock()
        self.name = secrets.token_hex(8)
        self._connections = [
            one for one in connections.all() if isinstance(one, HoldingWrapper) and one.settings_dict["AUTOCOMMIT"]
        ]
        self._rollbacks = sum(one.rollbacks for one in self._connections)

    @property
    def undid_writes(self) -> bool:
        return sum(one.rollbacks for one in self._connections) > self._rollbacks

    def expect_awaited(self) -> None:
        """Before a write, which may have waited long for a lock. A request that has taken effect is never cut short."""
        if self.has_hung_up and self.is_open and not self.outcome.took_effect and time.monotonic() > self._grace_ends:
            while self._unread:
                take_in_the_rest(self._unread.pop())
            expect_client(self.has_hung_up)

    def run_view(self, view: Callable[[], Any], exempt: set[str]) -> Any:
        imposed = getattr(settings, "SITESWITCH_ATOMIC_REQUESTS", True)
        covered = [one for one in self._connections if one.alias not in exempt]
        with ExitStack() as blocks:
            for connection in covered if imposed else ():
                connection.holds = True
                if not connection.settings_dict["ATOMIC_REQUESTS"]:
                    blocks.enter_context(transaction.atomic(connection.alias))
                    # Code that answers for an exception itself, as Django REST framework does, rolls back only then.
                    blocks.callback(setattr, connection, "settings_dict", connection.settings_dict)
                    connection.settings_dict = connection.settings_dict | {"ATOMIC_REQUESTS": True}
            self.rolled_back = any(one.in_atomic_block for one in covered)  # Unless the view returns.
            self._autocommits = not self.rolled_back
            self._lend([one for one in covered if one.in_atomic_block])
            try:
                before = sum(one.undone_blocks for one in self._connections)
                with self.outcome.in_view():
                    response = view()
                self.undid_a_block = sum(one.undone_blocks for one in self._connections) > before
                # Before its threads find the transaction gone.
                self.outcome.undone |= any(one.in_atomic_block and one.will_undo_changes for one in covered)
            except BaseException:
                self.outcome.undone, self.view_raised = self.rolled_back, True
                raise
            finally:
                self._lend([])
            for connection in covered:
                if connection.in_atomic_block and connection.drops_writes:
                    connection.needs_rollback = True
                    if getattr(response, "status_code", 500) < 400:
                        raise transaction.TransactionManagementError(
                            "The view caught a database error, or closed its connection, so its writes are undone."
                        )
            self.rolled_back = any(one.needs_rollback for one in covered)
        self._returned = True
        self._lend([one for one in covered if one.held])
        return response

    def _lend(self, lent: list[HoldingWrapper]) -> None:
        with self.lending:
            self.lent = lent

    def note_exception(self, error: BaseException) -> None:
        """Whichever middleware goes on to answer for it."""
        if isinstance(error, _OUTAGES):
            # Outside a transaction, the statement that went unanswered may have committed.
            failure = OutcomeUnknown if self._autocommits and not self.is_safe else Unavailable
            self.outcome.note(failure("This site's database or cache does not answer."))
        if isinstance(error, GuardError):
            self.raised = error
            self.outcome.note(error)
            for connection in self._connections:  # A refusal must leave nothing, so later writes wait for the answer.
                connection.holds = True
        if self._returned and not self.broke_late:
            self.broke_late = True
            if threading.current_thread() is self.outcome.thread:
                self.settle_exceptions()

    def settle_exceptions(self) -> None:
        """Under ASGI they may have been noted in a thread that cannot use the connections."""
        if self.broke_late and self._returned:
            self._returned = False
            self.roll_back()

    def roll_back(self) -> None:
        self.outcome.undone |= any(one.held for one in self._connections)
        self._lend([])
        if any([connection.discard() for connection in self._connections]):  # noqa: C419 - each must be called
            self.dropped = self.rolled_back = True

    def commit(self) -> None:
        self._lend([])
        for connection in self._connections:
            connection.release()

    def expect_file(self, key: Key) -> None:
        """Before a file is saved, which goes again if the request fails. A planned switch must wait for that, and
        whoever finds the file meanwhile must know."""
        with self._closing:  # A thread may outlive the request, and nobody would end what it began then.
            if not self.is_open or self.outcome.took_effect:
                return
            if not self._saves:
                self._guard.run(lambda opened: opened.transactions.begin_sequel(self.name))
                self._saves = True
            self._guard.run(lambda opened: opened.absence.note_unsettled(key, self.name))

    def close(self) -> None:
        try:
            self.roll_back()
        finally:
            for connection in self._connections:
                connection.holds = False
            with self._closing:
                self.is_open = False
            if self._saves:
                self._guard.end_sequel(self.name)
                with suppress(GuardError):  # Whoever finds its files then clears the notes away.
                    self._guard.run(lambda opened: opened.absence.forget_unsettled(self.name))
