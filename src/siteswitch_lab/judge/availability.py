"""When a site could not have taken writes whatever the harness did, by the faults that were in force.

A site can write while it has enough nodes of each store and role, and reaches a majority of the keepers in two places.
It needs no cache, auditor, relay or controller, and nothing of the other site but its keepers.
"""

import math
from collections.abc import Callable, Iterator

import msgspec

from siteswitch_lab.judge.pauses import Span
from siteswitch_lab.judge.record import Record
from siteswitch_lab.plan import PLACES, SITES, Plan


class Quorum(msgspec.Struct):
    place: str
    role: str
    nodes: list[str]
    needed: int


def quorums_of(plan: Plan) -> Iterator[Quorum]:
    for place in plan.places:
        for role in ("keeper", "etcd", "content", "blobs", "scribe", "web"):
            if names := [node.name for node in plan.select(place, role)]:
                yield Quorum(place, role, names, 1 if role in ("scribe", "web") else len(names) // 2 + 1)
        for shard in range(plan.options.shards) if place in SITES else ():
            names = [node.name for node in plan.shard(place, shard)]
            yield Quorum(place, "rows", names if plan.has_patroni(place) else names[:1], 1)


def recorded_quorums(record: Record) -> list[Quorum]:
    plans = (step.result.get("quorums") for step in record.steps if step.role == "plan")
    return msgspec.convert(next(plans, None) or [], list[Quorum])


def disabled(record: Record, site: str) -> list[Span]:
    """When the site may have been unable to write."""

    def cannot_write(quorums: list[Quorum], down: set[str], cuts: set[frozenset[str]]) -> bool:
        held = [quorum for quorum in quorums if len({*quorum.nodes} - down) >= quorum.needed]
        places = sum(quorum.role == "keeper" and frozenset((site, quorum.place)) not in cuts for quorum in held)
        return places < 2 or any(q not in held for q in quorums if q.place == site and q.role != "keeper")

    return _spans(record, ("kill", "pause", "wipe", "fill"), cannot_write)


def crippled(record: Record, site: str) -> list[Span]:
    """When it certainly was: every node of one of its stores, or every scribe or web process, was stopped."""

    def lacks_a_role(quorums: list[Quorum], down: set[str], _: object) -> bool:
        return any({*q.nodes} <= down for q in quorums if q.place == site and q.role not in ("keeper", "etcd"))

    spans = _spans(record, ("kill", "pause", "wipe"), lacks_a_role)
    faults = [step for step in record.steps if step.role == "fault"]
    ends, starts = {step.start: step.end for step in faults}, {step.end: step.start for step in faults}
    return [(ends[since], starts.get(until, until)) for since, until in spans]


def _spans(
    record: Record, faults: tuple[str, ...], broken: Callable[[list[Quorum], set[str], set[frozenset[str]]], bool]
) -> list[Span]:
    """From the start of each fault that breaks it to the end of the step that mends it."""
    # A record that names no nodes is judged by whole places.
    whole_places = [Quorum(place, role, [place], 1) for place in PLACES for role in ("keeper", "web")]
    quorums = recorded_quorums(record) or whole_places
    spans, down, cuts, since = [], set[str](), set[frozenset[str]](), math.inf
    for step in (step for step in record.steps if step.role == "fault"):
        named = {node for quorum in quorums for node in quorum.nodes if {node, quorum.place} & {*step.args}}
        if step.name in faults:
            down |= named
        elif step.name in ("start", "resume", "restore", "free"):
            down -= named
        elif step.name == "cut":
            cuts.add(frozenset(step.args[:2]))
        elif step.name == "heal":
            cuts.clear()
        if broken(quorums, down, cuts):
            since = min(since, step.start)
        elif since < math.inf:
            spans.append((since, step.end))
            since = math.inf
    return [*spans, (since, math.inf)] if since < math.inf else spans
