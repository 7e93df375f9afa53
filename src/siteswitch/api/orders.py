"""Routes that start operations."""

import re
import secrets
from functools import partial
from typing import Literal

from aiohttp import web
from msgspec import UNSET

from siteswitch.api import views
from siteswitch.api.routing import ID_PATTERN, Call, KeyQuery, Refusal, Route, Routes, json_response, version_from
from siteswitch.config import Config
from siteswitch.protocol import cases, operations
from siteswitch.protocol.arming import LEAST_AFTER_S
from siteswitch.protocol.transactions import is_row
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist

_MAX_WHY = 1000
_MOST = {"max_pause_s": operations.MAX_WAIT_S, "drain_timeout_s": operations.MAX_WAIT_S, "keys_per_s": 10**9}
_WATCH_S = 5
_PATIENCE_S = 30

routes = Routes()


class Resolve(KeyQuery):
    keep: Literal["current", "stranded"]
    version: str | None = None
    expect_version: str | None = None
    why: str = ""
    dry_run: bool = False


async def _resolve(call: Call, body: Resolve) -> web.Response:
    key, version = call.key(body.kind, body.key), version_from(body.version)
    expected = version_from(body.expect_version)
    given = UNSET if expected is None else expected
    order = operations.Resolve(key, body.keep, version, given, why=body.why, dry_run=body.dry_run)
    return await _order(call, order)


async def _order(call: Call, order: operations.AnyOrder) -> web.Response:
    _validate(order, call.config)
    id_ = call.request.headers.get("Idempotency-Key") or secrets.token_hex(6)
    if not re.match(ID_PATTERN, id_) or id_ == cases.DAMAGE:
        raise Refusal(400, f"An Idempotency-Key is 1 to 64 letters, digits or `._-`, and not `{cases.DAMAGE}`.")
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


async def _next(call: Call, operation: operations.Operation) -> operations.Operation:
    """An order that may still run is never answered as one that was not taken."""
    try:
        newer = await persist(partial(call.desk.watch, operation.id, operation.revision, _WATCH_S), _PATIENCE_S)
    except FAULTS:
        newer = None
    if newer is None or call.request.transport is None:
        raise Refusal(504, f"Contact with operation {operation.id} was lost. It may go on; ask /api/status.")
    return newer


def _validate(order: operations.AnyOrder, config: Config) -> None:
    field = partial(getattr, order)
    for name in ("to", "site", "give_up_on"):
        if field(name, None) not in (None, *config.whole.sites):
            raise Refusal(400, f"`{name}` must be a site: {' or '.join(config.sites)}.")
    if not set(field("confirm_down", ())) <= set(config.whole.places):
        raise Refusal(400, f"`confirm_down` may name only places: {', '.join(config.whole.places)}.")
    for name, most in _MOST.items():
        if not 0 < field(name, 1) <= most:
            raise Refusal(400, f"`{name}` must be above 0 and at most {most:,}.")
    if not LEAST_AFTER_S <= field("after_s", LEAST_AFTER_S) <= operations.MAX_WAIT_S:
        raise Refusal(400, f"`after_s` must be at least {LEAST_AFTER_S:g} and at most {operations.MAX_WAIT_S:,}.")
    if not 0 <= field("lose_at_most", 0) <= operations.MAX_LOSS:
        raise Refusal(400, f"`lose_at_most` must be from 0 to {operations.MAX_LOSS:,}.")
    if not 0 <= (field("expect_epoch", None) or 0) < 1 << 31:
        raise Refusal(400, "`expect_epoch` must be an epoch, as the status shows it.")
    if (kind := field("kind", None)) is not None and kind not in config.kinds and not is_row((kind, "")):
        raise Refusal(400, f"There is no kind {kind!r}. The kinds are {', '.join(config.kinds)}.")
    if len(order.why) > _MAX_WHY:
        raise Refusal(400, f"`why` may have at most {_MAX_WHY} characters.")


for _type, _summary in (
    (operations.Switch, "Move the writer as planned, losing nothing."),
    (operations.Rehearse, "Do all of a switch but the fence."),
    (operations.Failover, "Move the writer in an emergency, and report what may be lost."),
    (operations.Arm, "Decide now to fail over once, should the writer be lost."),
    (operations.Disarm, "Take that decision back."),
    (operations.Rejoin, "Bring the old site back as the standby, then reconcile."),
    (operations.Reconcile, "Repair what can be repaired now."),
    (operations.Audit, "Compare all stores in both sites."),
    (operations.Abort, "End a switch that is still draining."),
    (operations.PlaceAdd, "Start filling a new site or witness, which is then the guest."),
    (operations.PlaceReplace, "Give the guest the seat of the standby or the witness."),
    (operations.PlaceRemove, "Retire the guest for good."),
    (operations.Rekey, "Replace the sealing keys."),
    (operations.Upgrade, "Finish a rolling upgrade, and shut earlier releases out."),
):
    _path = f"/api/{_type.__struct_config__.tag}"
    routes.append(Route("POST", _path, "operator", _summary, _type, views.Operation, _order))
routes.append(Route("POST", "/api/resolve", "operator", "Settle a conflict.", Resolve, views.Operation, _resolve))
