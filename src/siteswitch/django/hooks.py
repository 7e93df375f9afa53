"""Wraps some functions of Django's request handler, asgiref's executor, and a queryset's `delete`.

No middleware can put a block around the view alone, or see an exception that another has answered for. Outside a
request that passes through `GuardMiddleware`, the handler's wrappers do nothing.
"""

import functools
from collections.abc import Callable
from typing import Any

from asgiref.current_thread_executor import CurrentThreadExecutor
from asgiref.sync import async_to_sync, iscoroutinefunction
from django.core.exceptions import EmptyResultSet, FullResultSet
from django.core.handlers import exception
from django.core.handlers.base import BaseHandler
from django.db import connections, router
from django.db.models import QuerySet

from siteswitch.django.asgi import following_requests, outlasting_requests
from siteswitch.django.postgresql.holding import HoldingWrapper
from siteswitch.django.scope import current


def _around_view(make_view_atomic: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(make_view_atomic)
    def make(handler: BaseHandler, view: Callable[..., Any]) -> Any:
        if not (whole := current().request):
            return make_view_atomic(handler, view)
        # A connection belongs to one thread, to which an async view's queries then return.
        blocking = async_to_sync(view) if iscoroutinefunction(view) else view
        exempt: set[str] = getattr(view, "_non_atomic_requests", set())

        def run(*args: Any, **kwargs: Any) -> Any:
            return whole.run_view(functools.partial(blocking, *args, **kwargs), exempt)

        run._non_atomic_requests = exempt  # type: ignore[attr-defined]
        return make_view_atomic(handler, run)

    return make


def _noting(handle: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(handle)
    def note(*args: Any) -> Any:
        if whole := current().request:
            whole.note_exception(next(one for one in args if isinstance(one, BaseException)))
        return handle(*args)

    return note


def _can_match(rows: Any, connection: HoldingWrapper) -> bool:
    try:
        rows.query.get_compiler(connection=connection).compile(rows.query.where)
    except (EmptyResultSet, FullResultSet) as known:
        return isinstance(known, FullResultSet)
    return True


def _always_writing(delete: Callable[..., Any]) -> Callable[..., Any]:
    """Django may look for the rows first, and send no DELETE if it finds none. The call would then pass for a read,
    and be answered before the transaction that did delete them is safe."""

    @functools.wraps(delete)
    def run(rows: Any) -> Any:
        counts = delete(rows)
        connection = connections[rows._db or router.db_for_write(rows.model, **rows._hints)]
        if not counts[0] and isinstance(connection, HoldingWrapper) and _can_match(rows, connection):
            table = connection.ops.quote_name(rows.model._meta.db_table)
            with connection.cursor() as cursor:
                cursor.execute("SELECT FROM pg_class WHERE oid = to_regclass(%s) AND relkind IN ('r', 'p')", [table])
                if cursor.rowcount:  # A view may take no DELETE.
                    cursor.execute(f"DELETE FROM {table} WHERE 1 = 0")
        return counts

    return run


@functools.cache
def install_deletes() -> None:
    """The backend calls this, since a job or a command loads no middleware."""
    QuerySet.delete = _always_writing(QuerySet.delete)  # type: ignore[method-assign]


@functools.cache
def install() -> None:
    for owner, name, wrap in (
        (BaseHandler, "make_view_atomic", _around_view),
        (BaseHandler, "process_exception_by_middleware", _noting),
        (exception, "response_for_exception", _noting),
        (BaseHandler, "get_response_async", following_requests),
        (CurrentThreadExecutor, "submit", outlasting_requests),
    ):
        setattr(owner, name, wrap(getattr(owner, name)))
