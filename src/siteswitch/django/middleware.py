"""Checks each request, makes it one transaction, and answers for the guard's errors. It goes first in `MIDDLEWARE`."""

import contextlib
import functools
import os
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from django.conf import settings
from django.core.handlers import exception
from django.db import transaction
from django.http import HttpRequest, HttpResponse, HttpResponseBase, StreamingHttpResponse
from django.urls import NoReverseMatch, get_script_prefix, get_urlconf, is_valid_path, reverse
from django.utils.cache import add_never_cache_headers
from django.utils.translation import get_language
from prometheus_client import CONTENT_TYPE_LATEST, REGISTRY, CollectorRegistry, generate_latest
from prometheus_client.multiprocess import MultiProcessCollector

from siteswitch.django import asgi, hooks, way_in
from siteswitch.django.clients import Backlog, expect_client
from siteswitch.django.outcome import Outcome
from siteswitch.django.requests import RequestTransaction
from siteswitch.django.scope import Scope, current, guard, serving, within
from siteswitch.guard import (
    ConditionFailed,
    GuardError,
    InvalidRequest,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Unavailable,
    WrongSite,
    marks,
)
from siteswitch.protocol.readiness import Use

_SWITCHING_S, _NEWS_S = 10.0, 2.0
_SWITCHING = "A planned switch has refused this request, and has not moved the writes. Try again."
_PROBES: dict[str, Use | None] = {"/writable": "write", "/readable": "read", "/serving": None}
_ADMIN_HOMES = ("admin:index", "wagtailadmin_home")
_STATUSES = {WrongSite: 307, InvalidRequest: 400, NotFound: 404, Overtaken: 409, ConditionFailed: 412, Unavailable: 503}


class GuardMiddleware:
    def __init__(self, get_response: Callable[[HttpRequest], HttpResponseBase]) -> None:
        hooks.install()
        self._get_response = get_response
        self._backlog = Backlog(sheds=getattr(settings, "SITESWITCH_SHED_BACKLOG", True))

    def __call__(self, request: HttpRequest) -> HttpResponseBase:
        if request.path_info == "/metrics" and not is_valid_path("/metrics"):
            return _metrics()
        before = current().outcome
        whole = RequestTransaction(request, Outcome(before.committed, before.unknown), guard())
        try:
            if request.path_info in _PROBES:
                way_in.announce()
                guard().expect_read()
                use = None if "site" in request.GET and guard().writable() else _PROBES[request.path_info]
                problems = guard().problems(use) if use else []
                return HttpResponse(" ".join(problems), "text/plain; charset=utf-8", 503 if problems else 200)
            if whole.client:
                self._backlog.admit(whole.client)
            elif whole.has_hung_up:
                expect_client(whole.has_hung_up)
            if not whole.is_safe:
                guard().expect_write()
                _await_writable(True, _NEWS_S)  # The scribe may have taken over before this process has heard.
            elif marks.SITE in request.headers:
                guard().expect_writer(marks.epoch_in(request.headers))
            with serving(whole) as scope, contextlib.closing(whole):
                response = _conclude(request, whole, self._respond(request, whole))
        except GuardError as error:
            return _with_epoch(_answer(request, error, whole.outcome), whole)
        if response.status_code == 307 and isinstance(whole.outcome.error, WrongSite) and not _await_switch():
            response = _instead(response, _answer(request, Unavailable(_SWITCHING), whole.outcome))
        if not scope.cacheable:
            add_never_cache_headers(response)
        if isinstance(response, StreamingHttpResponse) and not getattr(response, "file_to_stream", None):
            stream = _stream_async if response.is_async else _stream
            response.streaming_content = stream(response.streaming_content, scope)  # type: ignore[arg-type]
        return _with_epoch(response, whole)

    def _respond(self, request: HttpRequest, whole: RequestTransaction) -> HttpResponseBase:
        try:
            response = self._get_response(request)
            asgi.expect_client()
        except BaseException:  # Under ASGI, a hang-up. The other middleware has not run, so it would be half a request.
            whole.outcome.undone = True
            whole.roll_back()
            _take_back(whole, entries=True)
            raise
        return response

    def process_view(self, request: HttpRequest, view: Callable[..., Any], *_: object) -> None:
        current().lists_files = getattr(view, "lists_files", False) or _is_admin(request)

    def process_exception(self, request: HttpRequest, error: Exception) -> HttpResponse | None:
        """So that Django does not report it as a bug. `_conclude` has the last word."""
        return _answer(request, error, current().outcome) if isinstance(error, GuardError) else None


def _with_epoch(response: HttpResponseBase, whole: RequestTransaction) -> HttpResponseBase:
    """A GET may write too, as a login's callback does, and its client's next read must not name an earlier epoch."""
    outcome = whole.outcome
    if outcome.took_effect or outcome.files or (not whole.is_safe and marks.may_acknowledge(response.status_code)):
        response[marks.EPOCH] = guard().epoch()
    return response


def _metrics() -> HttpResponse:
    """Workers share one port, so each answers for all if the library has been given a folder for their counts."""
    registry = REGISTRY
    if "PROMETHEUS_MULTIPROC_DIR" in os.environ:
        MultiProcessCollector(registry := CollectorRegistry())  # type: ignore[no-untyped-call]
    return HttpResponse(generate_latest(registry), CONTENT_TYPE_LATEST)


def _await_switch() -> bool:
    """A switch that waits for others' work after their commits refuses some requests before it has moved the writes.

    The other site would only send them back. This one holds nothing by now, so it cannot hold up that work.
    False if it still takes the writes.
    """
    return _await_writable(False, _SWITCHING_S)


def _await_writable(wanted: bool, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while guard().writable() != wanted:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def _conclude(request: HttpRequest, whole: RequestTransaction, response: HttpResponseBase) -> HttpResponseBase:
    """Ends the request's transaction, and makes the answer say what became of it."""
    first = response
    whole.settle_exceptions()
    error = _objection(whole, response.status_code)
    if not error and not (whole.raised and response.status_code >= 400):
        try:
            if whole.dropped and response.status_code < 400:
                raise transaction.TransactionManagementError("An exception after the view has undone its writes.")
            whole.commit()
        except GuardError as failure:
            error = failure
        except Exception as failure:
            whole.rolled_back = True
            response = exception.response_for_exception(request, failure)
        error = error or _objection(whole, response.status_code, ended=True)
    whole.roll_back()
    error = error or _doubt(whole, response.status_code)
    is_undone = whole.raised or whole.rolled_back or whole.view_raised
    is_undone = is_undone or (whole.undid_a_block and not whole.outcome.took_effect)
    if error or (response.status_code >= 400 and is_undone):
        error = _take_back(whole, entries=bool(error or whole.raised or whole.undid_writes)) or error
    if error and _says(answer := _answer(request, error, whole.outcome)) != _says(response):
        response = answer
    return _instead(first, response)


def _doubt(whole: RequestTransaction, status: int) -> GuardError | None:
    """A request that finds its work done acknowledges the commit that did it."""
    wrote_nothing = not (whole.is_safe or whole.outcome.took_effect or whole.outcome.files)
    try:
        if status < 500 and wrote_nothing and current().sources:
            guard().run(lambda opened: opened.transactions.await_earlier())
        elif status < 500 and wrote_nothing:
            guard().run(lambda opened: opened.expect_last_word())
    except GuardError as error:
        return error
    return None


def _instead(first: HttpResponseBase, response: HttpResponseBase) -> HttpResponseBase:
    if response is not first:
        response._resource_closers += first._resource_closers  # type: ignore[attr-defined]
    return response


def _says(response: HttpResponseBase) -> tuple[int, str | None]:
    return response.status_code, response.get("Location")


def _objection(whole: RequestTransaction, status: int, *, ended: bool = False) -> GuardError | None:
    """The error that must be answered instead, if this status would not tell the truth."""
    outcome, refuses = whole.outcome, status in (307, 503) or 400 <= status < 500
    if outcome.unknown and (refuses or status == 500):
        return outcome.unknown
    if status == 500:
        return outcome.error
    if error := whole.raised:
        is_own_page = refuses if status >= 400 else whole.is_safe and not outcome.failed_write
        return None if is_own_page and not outcome.took_effect and not isinstance(error, WrongSite) else error
    if whole.lacked and status < 400 and not outcome.took_effect:
        return whole.lacked
    if whole.is_safe or not ended:
        return None
    if refuses and outcome.committed and whole.broke_late:
        return OutcomeUnknown("The work after its commit failed.")
    return outcome.error if status < 400 and outcome.failed_write and not (outcome.committed or outcome.files) else None


def _take_back(whole: RequestTransaction, *, entries: bool) -> GuardError | None:
    """What a failed request has put outside the database. Returns an error if a file has to stay."""
    outcome = whole.outcome
    for take_out in outcome.entries if entries else ():
        take_out(not outcome.took_effect)
    outcome.await_saves()
    try:
        while outcome.files:
            outcome.files.pop()()
    except GuardError as error:
        outcome.note(OutcomeUnknown(f"No row was committed, but a file that the request saved may stay. {error}"))
        return outcome.unknown
    return None


def _stream(chunks: Iterator[bytes], scope: Scope) -> Iterator[bytes]:
    """What it caches depends on what the view had read. The request has ended, so each of its own reads is checked."""
    while True:
        with within(scope):
            chunk = next(chunks, None)
        if chunk is None:
            return
        yield chunk


async def _stream_async(chunks: AsyncIterator[bytes], scope: Scope) -> AsyncIterator[bytes]:
    while True:
        with within(scope):
            chunk = await anext(chunks, None)
        if chunk is None:
            return
        yield chunk


def _is_admin(request: HttpRequest) -> bool:
    """There an editor must be able to see the other files, and to replace or delete the missing one."""
    return request.path.startswith(_admin_paths(get_urlconf(), get_script_prefix(), get_language()))


@functools.lru_cache(maxsize=1000)
def _admin_paths(urlconf: Any, *_what_else_reverse_uses: object) -> tuple[str, ...]:
    paths = []
    for name in _ADMIN_HOMES:
        with contextlib.suppress(NoReverseMatch):
            paths.append(reverse(name, urlconf))
    return tuple(path for path in paths if path != get_script_prefix())


def _answer(request: HttpRequest, error: GuardError, outcome: Outcome) -> HttpResponse:
    """Only a request that has certainly committed nothing may be called refused, or be sent again to the other site."""
    error = outcome.unknown or error
    refusals = (status for kind, status in _STATUSES.items() if isinstance(error, kind) and not outcome.took_effect)
    text = f"Part of this request took effect. {error}" if outcome.committed else str(error)
    response = HttpResponse(text, status=next(refusals, 504), content_type="text/plain; charset=utf-8")
    response["Cache-Control"] = "no-store"
    if isinstance(error, WrongSite) and not outcome.took_effect:
        response["Location"] = error.url.rstrip("/") + request.get_full_path()
    return response
