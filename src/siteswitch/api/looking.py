"""Routes that look at the sites and at their operations."""

from typing import Annotated, Any

from msgspec import Meta, Struct

from siteswitch.api import views
from siteswitch.api.routing import Call, Input, KeyQuery, OperationId, Refusal, Right, Routes
from siteswitch.protocol import cases, operations
from siteswitch.protocol.messages.readiness import Process

routes = Routes()


class Session(Struct):
    who: str
    role: Right
    site: str
    sites: list[str]
    places: list[str]
    kinds: list[str]
    consoles: dict[str, list[str]]
    """The addresses of each site's controllers."""


@routes.get("/api/session")
async def session(call: Call, _: Input) -> Session:
    """Who the token belongs to, and the names that orders may use."""
    config = call.config
    consoles = {
        site: [f"https://{node.http}/" for node in config.places[site].controllers.values() if node.http]
        for site in config.sites
    }
    names = config.sites, list(config.places), list(config.kinds)
    return Session(call.who, call.right, call.desk.site, *names, consoles)


@routes.get("/api/status")
async def status(call: Call, _: Input) -> views.Status:
    """Who writes, how far each store trails, and what a failover would lose now."""
    brief = call.request.headers.get("Prefer") == "return=minimal"
    return views.Status.of(await (call.desk.brief_status() if brief else call.desk.status()), call.desk.site)


@routes.get("/api/lagging")
async def lagging(call: Call, _: Input) -> views.Lagging:
    """The writes that this controller's site lacks now, each looked for in its stores."""
    return views.Lagging.of(await call.desk.lagging(), call.desk.site)


class Check(Struct):
    outcome: operations.Outcome
    problems: list[cases.Problem]
    processes: list[Process]


@routes.get("/api/check")
async def check(call: Call, _: Input) -> Check:
    """Problems with the nodes, the guards and the stores, each with its fix, and every process that is running."""
    problems, processes = await call.desk.check()
    return Check("needs_attention" if problems else "done", problems, processes)


@routes.get("/api/explain")
async def explain(call: Call, query: KeyQuery) -> dict[str, Any]:
    """One key's versions in every store of both sites, and why each site serves it as it does."""
    key = call.key(query.kind, query.key)
    informed = await call.desk.has_writers_records()
    explained = await call.desk.explain(key)
    if (tables := explained.pop("adopted_instead", None)) is not None:
        raise Refusal(400, f"There is no kind {key[0]!r}. The adopted tables are {', '.join(tables) or 'none'}.")
    if missing := (await call.desk.missing_links([key])).get(key):
        explained["waits_for"] = [" ".join(link) for link in missing]
    if not informed:
        why = f"{call.desk.site} cannot confirm that it has the writer's records"
        explained["findings_incomplete"] = f"{why}, so this key may have findings that are not listed"
    return explained


class HistoryQuery(Input):
    limit: Annotated[int, Meta(ge=1, le=100_000)] = 1000


class History(Struct):
    operations: list[views.Operation]
    complete: bool
    """False if the writer's records cannot be had, so that later operations may be missing."""


@routes.get("/api/operations")
async def history(call: Call, query: HistoryQuery) -> History:
    """The latest operations, oldest first. An unfinished one is `unknown` while its site does not answer."""
    complete = await call.desk.has_writers_records()
    operations = sorted(await call.desk.history(query.limit), key=lambda operation: operation.rank)
    shown = [views.Operation.of(operation) for operation in operations]
    if unfinished := [operation for operation in shown if operation.outcome is None]:
        for name, site in (await call.desk.brief_status()).sites.items():
            for operation in unfinished if site.state == "unreachable" else ():
                if operation.controller in call.config.places[name].controllers:
                    operation.outcome = "unknown"
                    operation.reason = f"{name} does not answer, so it is not known whether this still runs there."
    return History(shown, complete)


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
