"""Checks each request, makes it one transaction, and answers for the guard's errors. It goes first in `MIDDLEWARE`."""

import contextlib
import functools
import sys
from collections.abc import Callable
from typing import Any

import redis
from django.core.signals import got_request_exception
from django.db import OperationalError
from django.dispatch import receiver
from django.http import HttpRequest, HttpResponse, HttpResponseBase
from django.urls import NoReverseMatch, get_script_prefix, get_urlconf, reverse
from django.utils.cache import add_never_cache_headers
from django.utils.translation import get_language

from siteswitch.django.requests import RequestTransaction
from siteswitch.django.scope import Scope, current, guard, reading
from siteswitch.guard import ConditionFailed, GuardError, InvalidRequest, NotFound, Overtaken, Unavailable, WrongSite

_SAFE_METHODS = ("GET", "HEAD", "OPTIONS", "TRACE")
_ADMIN_HOMES = ("admin:index", "wagtailadmin_home")
_TRANSACTION = "siteswitch.transaction"
_STORE_AWAY = "This site's database or cache does not answer."
_STATUSES = {WrongSite: 307, InvalidRequest: 400, NotFound: 404, Overtaken: 409, ConditionFailed: 412, Unavailable: 503}


class GuardMiddleware:
    def __init__(self, get_response: Callable[[HttpRequest], HttpResponseBase]) -> None:
        self._get_response = get_response

    def __call__(self, request: HttpRequest) -> HttpResponseBase:
        try:
            if request.path_info in ("/writable", "/readable"):
                guard().expect_read()
                problems = guard().problems("read" if request.path_info == "/readable" else "write")
                return HttpResponse(" ".join(problems), "text/plain; charset=utf-8", 503 if problems else 200)
            if request.method not in _SAFE_METHODS:
                guard().expect_write()
            with reading() as scope:
                return self._respond(request, scope)
        except GuardError as error:
            return _answer(request, error, committed=False)

    def _respond(self, request: HttpRequest, scope: Scope) -> HttpResponseBase:
        try:
            with RequestTransaction() as whole:
                request.META[_TRANSACTION] = whole
                response = self._get_response(request)
                if response.status_code == 500:
                    whole.roll_back()
        except GuardError as error:
            return _answer(request, error, committed=scope.committed)
        except OperationalError:
            if request.method not in _SAFE_METHODS:
                raise
            return _answer(request, Unavailable(_STORE_AWAY), committed=scope.committed)
        if scope.error and response.status_code == 500:
            return _answer(request, scope.error, committed=scope.committed)
        if not scope.cacheable:
            add_never_cache_headers(response)
        return response

    def process_view(self, request: HttpRequest, view: Callable[..., Any], *_: object) -> None:
        current().lists_files = getattr(view, "lists_files", False) or _is_admin(request)
        request.META[_TRANSACTION].begin(view)

    def process_exception(self, request: HttpRequest, error: Exception) -> HttpResponse | None:
        request.META[_TRANSACTION].roll_back()
        return _answer(request, error, committed=current().committed) if isinstance(error, GuardError) else None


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


@receiver(got_request_exception)
def _note_outage(request: HttpRequest | None = None, **_: object) -> None:
    """A store that goes away during a read makes it unavailable. After a write, the outcome stays unknown."""
    away = isinstance(sys.exception(), (OperationalError, redis.ConnectionError, redis.TimeoutError))
    if away and request and request.method in _SAFE_METHODS:
        current().error = Unavailable(_STORE_AWAY)


def _answer(request: HttpRequest, error: GuardError, *, committed: bool) -> HttpResponse:
    """Only a request that has committed nothing may be called refused, or be sent again to the other site."""
    refusals = (status for kind, status in _STATUSES.items() if isinstance(error, kind) and not committed)
    text = f"Part of this request took effect. {error}" if committed else str(error)
    response = HttpResponse(text, status=next(refusals, 504), content_type="text/plain; charset=utf-8")
    response["Cache-Control"] = "no-store"
    if isinstance(error, WrongSite) and not committed:
        response["Location"] = error.url.rstrip("/") + request.get_full_path()
    return response
