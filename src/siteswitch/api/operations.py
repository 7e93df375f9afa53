"""Routes that look at the sites, give orders and follow them."""

import re
import secrets
from functools import partial
from typing import Annotated, Any, Literal

from aiohttp import web
from msgspec import Meta, Struct

from siteswitch.api import views
from siteswitch.api.routing import Call, Input, Refusal, Right, Route, Routes, json_response, version_from
from siteswitch.config import Config
from siteswitch.protocol import cases

ID_PATTERN = r"^[A-Za-z0-9._-]{1,64}\Z"
OperationId = Annotated[str, Meta(pattern=ID_PATTERN.replace(r"\Z", "$"))]
_MAX_WHY = 1000
_MOST = {"max_pause_s": cases.MAX_WAIT_S, "drain_timeout_s": cases.MAX_WAIT_S, "keys_per_s": 10**9}
_WATCH_S = 5

routes = Routes()


class Session(Struct):
    who: str
    role: Right
    site: str
    sites: list[str]
    places: list[str]
    kinds: list[str]


@routes.get("/api/session")
async def session(call: Call, _: Input) -> Session:
    """Who the token belongs to, and the names that orders may use."""
    config = call.config
    return Session(call.who, call.right, call.desk.site, config.sites, list(config.places), list(config.kinds))


@routes.get("/api/status")
async def status(call: Call, _: Input) -> views.Status:
    """Who writes, how far each store trails, and what a failover would lose now."""
    return views.Status.of(await call.desk.status(), call.desk.site)


@routes.get("/api/lagging")
async def lagging(call: Call, _: Input) -> views.Lagging:
    """The writes that this controller's site lacks now, each looked for in its stores."""
    return views.Lagging.of(await call.desk.lagging(), call.desk.site)


class Check(Struct):
    outcome: cases.Outcome
    problems: list[cases.Problem]


@routes.get("/api/check")
async def check(call: Call, _: Input) -> Check:
    """Problems with the live stores, each with its fix."""
    problems = await call.desk.check()
    return Check("needs_attention" if problems else "done", problems)


class KeyQuery(Input):
    kind: str
    key: str


@routes.get("/api/explain")
async def explain(call: Call, query: KeyQuery) -> dict[str, Any]:
    """One key's versions in every store of both sites, and why each site serves it as it does."""
    return await call.desk.explain(call.key(query.kind, query.key))


class HistoryQuery(Input):
    limit: Annotated[int, Meta(ge=1, le=100_000)] = 1000


class History(Struct):
    operations: list[views.Operation]


@routes.get("/api/operations")
async def history(call: Call, query: HistoryQuery) -> History:
    """The latest operations, oldest first."""
    operations = sorted(await call.desk.history(query.limit), key=lambda operation: operation.started)
    return History([views.Operation.of(operation) for operation in operations])


class WatchQuery(Input):
    id: OperationId
    revision: Annotated[int, Meta(ge=-1, le=1 << 53)] = -1
    wait_s: Annotated[float, Meta(ge=0, le=30)] = 0


@routes.get("/api/operations/{id}")
async def watch(call: Call, query: WatchQuery) -> views.Operation:
    """One operation, as soon as it has passed `revision` or ended, or after `wait_s`."""
    operation = await call.desk.watch(query.id, query.revision, query.wait_s)
    if operation is None:
        raise Refusal(404, f"No operation {query.id} is known in {call.desk.site}.")
    return views.Operation.of(operation)


class Resolve(KeyQuery):
    keep: Literal["current", "stranded"]
    version: str | None = None
    why: str = ""


async def _resolve(call: Call, body: Resolve) -> web.Response:
    key, version = call.key(body.kind, body.key), version_from(body.version)
    return await _order(call, cases.Resolve(key=key, keep=body.keep, version=version, why=body.why))


async def _order(call: Call, order: cases.AnyOrder) -> web.Response:
    _validate(order, call.config)
    id_ = call.request.headers.get("Idempotency-Key") or secrets.token_hex(6)
    if not re.match(ID_PATTERN, id_) or id_ == cases.DAMAGE:
        raise Refusal(400, f"An Idempotency-Key is 1 to 64 letters, digits, dots or dashes, and not `{cases.DAMAGE}`.")
    only_copy = not call.request.headers.get("Idempotency-Key") or call.request.headers.get("Siteswitch-Attempt") == "1"
    operation = await call.desk.start(id_, order, call.who, only_copy=only_copy)
    if operation.id == id_ and operation.order != order:
        raise Refusal(422, f"Operation {id_} was a different order. Nothing changed. Use a new Idempotency-Key.")
    while operation.outcome is None and "respond-async" not in call.request.headers.get("Prefer", ""):
        operation = await _next(call, operation)
    code = {None: 202, "done": 200, "unknown": 504}.get(operation.outcome, 409)
    response = json_response(views.Operation.of(operation), code)
    response.headers["Location"] = f"/api/operations/{operation.id}"
    return response


async def _next(call: Call, operation: cases.Operation) -> cases.Operation:
    newer = await call.desk.watch(operation.id, operation.revision, _WATCH_S)
    if newer is None or call.request.transport is None:
        raise Refusal(504, f"Contact with operation {operation.id} was lost. It may go on; ask /api/status.")
    return newer


def _validate(order: cases.AnyOrder, config: Config) -> None:
    field = partial(getattr, order)
    for name in ("to", "site", "give_up_on"):
        if field(name, None) not in (None, *config.sites):
            raise Refusal(400, f"`{name}` must be a site: {' or '.join(config.sites)}.")
    if not set(field("confirm_down", ())) <= set(config.places):
        raise Refusal(400, f"`confirm_down` may name only places: {', '.join(config.places)}.")
    for name, most in _MOST.items():
        if not 0 < field(name, 1) <= most:
            raise Refusal(400, f"`{name}` must be above 0 and at most {most:,}.")
    if not 0 <= (field("expect_epoch", None) or 0) < 1 << 31:
        raise Refusal(400, "`expect_epoch` must be an epoch, as the status shows it.")
    if len(order.why) > _MAX_WHY:
        raise Refusal(400, f"`why` may have at most {_MAX_WHY} characters.")


for _type, _summary in (
    (cases.Switch, "Move the writer as planned, losing nothing."),
    (cases.Failover, "Move the writer in an emergency, and report what may be lost."),
    (cases.Rejoin, "Bring the old site back as the standby, then reconcile."),
    (cases.Reconcile, "Repair what can be repaired now."),
    (cases.Audit, "Compare all stores in both sites."),
    (cases.Abort, "End a switch that is still draining."),
):
    routes.append(Route("POST", f"/api/{_type.__name__.lower()}", "operator", _summary, _type, views.Operation, _order))
routes.append(Route("POST", "/api/resolve", "operator", "Settle a conflict.", Resolve, views.Operation, _resolve))
