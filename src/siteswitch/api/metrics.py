"""Prometheus metrics. A figure that is unknown has no sample, so it can never be read as zero."""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import get_args, get_type_hints

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from siteswitch.controller.desk import Desk
from siteswitch.protocol.arming import Cause
from siteswitch.protocol.cases import SiteStatus, Status
from siteswitch.protocol.operations import Rehearse
from siteswitch.runtime.faults import FAULTS

_STATES = get_args(get_type_hints(SiteStatus)["state"])
_STATUS_WAIT_S, _HISTORY_WAIT_S = 5, 3
_OPERATIONS_SEARCHED = 1000


def handler(desk: Desk | None, places: int) -> Handler:
    async def handle(_: web.Request) -> web.Response:
        body = generate_latest()
        if desk is not None:
            status, rehearsed = await asyncio.gather(asyncio.wait_for(desk.status(), _STATUS_WAIT_S), _rehearsed(desk))
            body += generate_latest(_StatusGauges(status, places, rehearsed))
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    return handle


async def _rehearsed(desk: Desk) -> float | None:
    """When the last rehearsal that passed was begun, or 0 if none is among the latest operations."""
    with contextlib.suppress(*FAULTS):
        history = await asyncio.wait_for(desk.history(_OPERATIONS_SEARCHED), _HISTORY_WAIT_S)
        return max((op.started for op in history if isinstance(op.order, Rehearse) and op.outcome == "done"), default=0)
    return None


def _gauge(name: str, help_: str, labels: list[str], samples: dict[tuple[str, ...], float | None]) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"siteswitch_{name}", help_, labels=labels)
    for values, value in samples.items():
        if value is not None:
            family.add_metric(values, value)
    return family


@dataclass
class _StatusGauges(Collector):
    status: Status
    places: int
    rehearsed: float | None

    def collect(self) -> Iterator[GaugeMetricFamily]:
        status, sites = self.status, self.status.sites.items()
        for name, help_, value in (
            ("epoch", "The current epoch.", status.epoch),
            ("at_risk_keys", "Keys that a failover would lose now.", status.at_risk_keys),
            ("carried_share", "The share of recent puts whose data rode in the journal.", status.carried_share),
            ("unprotected_tables", "Tables whose rows nothing copies.", len(status.unprotected_tables)),
            ("open_findings", "Findings that are not yet repaired.", status.open_findings),
            ("conflicts", "Stranded writes that wait for an operator's choice.", status.conflicts),
            ("places", "Places that have a seat.", self.places),
            ("places_answering", "Places whose keepers answer this controller.", len(status.places_answering)),
            ("operation_running", "1 while an operation runs.", status.operation is not None),
            ("armed", "1 while a failover is armed.", status.armed is not None),
            ("rehearsal_passed_timestamp_seconds", "When a rehearsal last passed, or 0.", self.rehearsed),
        ):
            yield _gauge(name, help_, [], {(): value})
        yield _gauge(
            "site_state",
            "1 for the state that the site is in.",
            ["site", "state"],
            {(name, state): site.state == state for name, site in sites for state in _STATES},
        )
        cause = status.disarmed and status.disarmed.cause
        causes: dict[tuple[str, ...], float | None] = {(one,): one == cause for one in get_args(Cause)}
        yield _gauge(
            "disarmed", "1 for what has ended the arming, until the next `arm` or `disarm`.", ["cause"], causes
        )
        taking: dict[tuple[str, ...], float | None] = {(name,): site.takes_writes for name, site in sites}
        yield _gauge("site_takes_writes", "1 if the site is the writer and is able to commit.", ["site"], taking)
        ready: dict[tuple[str, ...], float | None] = {(name,): site.ready for name, site in sites}
        yield _gauge("site_ready", "1 if the site could take every kind of write and read now.", ["site"], ready)
        warned: dict[tuple[str, ...], float | None] = {(name,): len(site.warnings) for name, site in sites}
        yield _gauge("site_warnings", "Dead nodes and unsafe settings that do not stop the site.", ["site"], warned)
        lags = {(name, store): lag for name, site in sites for store, lag in site.stores.items()}
        for figure, help_ in (("behind_keys", "Keys that the store lacks."), ("behind_seconds", "How far it trails.")):
            yield _gauge(f"store_{figure}", help_, ["site", "store"], {at: getattr(lags[at], figure) for at in lags})
        known: dict[tuple[str, ...], float | None] = {at: lag.behind_seconds is not None for at, lag in lags.items()}
        yield _gauge("store_lag_known", "0 while the store's lag cannot be measured.", ["site", "store"], known)
