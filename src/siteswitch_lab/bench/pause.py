"""The write pause of a planned switch: the longest gap between acknowledged writes, as clients see it."""

import time
from bisect import bisect
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import click

from siteswitch.protocol.operations import TURN
from siteswitch_lab.bench.base import (
    Benchmark,
    Figures,
    benchmark,
    is_error,
    latency_ms,
    load_writes,
    pages_to_edit,
    spread,
)
from siteswitch_lab.bench.patroni import switchover_pauses
from siteswitch_lab.bench.service import failures, service_figures
from siteswitch_lab.bench.slow_syncs import SlowSyncs
from siteswitch_lab.drills.base import NO_FAILOVER
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.pauses import Pauses
from siteswitch_lab.judge.record import Record, Step
from siteswitch_lab.judge.trial import StuckError, Trial
from siteswitch_lab.judge.workload import named_load

AFTERMATH_SECONDS = 2.0  # A gap this soon after the command has returned is still the switch's.
WARM_UP_SECONDS = 5
SWITCHES_IN_A_ROUND = 5  # In a troubled run, the last two of them overlap.
LAG_OUTLASTS_SECONDS = 3


@benchmark
@click.option("--switches", type=click.IntRange(1, 100), default=20, show_default=True)
@click.option("--apart-s", type=Finite(4, 60), default=5.0, show_default=True, help="Steady load between switches.")
@pages_to_edit
@click.option("--patroni/--no-patroni", default=True, help="Then measure as many of Patroni's switchovers.")
@click.option("--troubled", is_flag=True, help="Add spells of slow syncs, and orders that come during a switch.")
@click.option("--scheduled", is_flag=True, help="Give each order on time, however many wait. Lags outlast the orders.")
def pause(
    load: str, rate: float, switches: int, apart_s: float, pages: int, patroni: bool, troubled: bool, scheduled: bool
) -> Benchmark:
    """Switch back and forth under load, and measure each write pause.

    Unless the orders are scheduled, the load's lags end as each is given.
    """

    def script(trial: Trial) -> Figures:
        rounds, rest = divmod(switches, SWITCHES_IN_A_ROUND) if troubled and not scheduled else (0, switches)
        with trial.load(), SlowSyncs(trial.lab.folder.path) if troubled else nullcontext():
            time.sleep(WARM_UP_SECONDS)
            for _ in range(rounds):
                switch_to_and_fro(trial, SWITCHES_IN_A_ROUND - 2, apart_s)
                _switch_and_order_the_way_back(trial)
                time.sleep(apart_s)
            (_switch_on_a_schedule if scheduled else switch_to_and_fro)(trial, rest, apart_s)
        if not patroni:
            return {}
        trial.settle(drained=True)
        pauses = switchover_pauses(trial, rate, switches)
        return {"patroni_pause_seconds": pauses, "patroni_pause": spread(pauses)}

    return Benchmark(named_load(load, pages, pages // 10, rate), script, switch_figures, untested=NO_FAILOVER)


def switch_to_and_fro(trial: Trial, switches: int, apart_s: float) -> None:
    for _ in range(switches):
        trial.lift_lags()
        with suppress(StuckError):  # A refusal fails the run, but what follows is still worth measuring.
            trial.require(trial.command("switch", "--to", trial.standby), "done", "aborted")
        time.sleep(AFTERMATH_SECONDS)
        trial.draw_lags()
        # A fixed wait would meet the lags, and every timer of the harness, at the same point each time.
        time.sleep(apart_s - AFTERMATH_SECONDS + trial.dice.uniform(-1, 1))


def _switch_on_a_schedule(trial: Trial, switches: int, apart_s: float) -> None:
    """The stores lag before two orders of three, so that each direction has both cases."""
    sites, orders = (trial.standby, trial.writer), []
    with ThreadPoolExecutor(switches) as background:
        for number in range(switches):
            orders.append(background.submit(trial.command, "switch", "--to", sites[number % 2]))
            time.sleep(LAG_OUTLASTS_SECONDS)
            trial.lift_lags()
            rest_s = apart_s - LAG_OUTLASTS_SECONDS + trial.dice.uniform(-1, 1)
            time.sleep(rest_s / 2)
            if number % 3 != 1 and number < switches - 1:
                trial.draw_lags()
            time.sleep(rest_s / 2)
    time.sleep(AFTERMATH_SECONDS)
    for order in orders:
        with suppress(StuckError):
            trial.require(order.result(), "done", "aborted")


def _switch_and_order_the_way_back(trial: Trial) -> None:
    home, away = trial.writer, trial.standby
    trial.lift_lags()
    with ThreadPoolExecutor(1) as background, suppress(StuckError):
        there = background.submit(trial.command, "switch", "--to", away)
        trial.wait_for_operation(there.done)
        back = trial.command("switch", "--to", home)
        for step in (there.result(), back):
            trial.require(step, "done", "aborted")
    trial.writer = trial.status()["writer"] or trial.writer
    trial.expect(trial.writer == home or back.result.get("outcome") != "done", "the newer order decides the writer")
    trial.draw_lags()


def switch_figures(record: Record) -> Figures:
    pauses, writes, steps = Pauses(record.calls), load_writes(record), record.commands("switch")
    spans = [(step.start, step.end + AFTERMATH_SECONDS) for step in steps]
    before = [(step.start - AFTERMATH_SECONDS, step.start) for step in steps]
    worst_kind = [pauses.worst_kind(span) for span in spans]
    worst_group = [pauses.worst_group(span) for span in spans]
    acknowledged = sorted(call.end for call in writes if call.acknowledged)
    during = [call for start, end in spans for call in writes if start <= call.start < end]
    shares = [_rate_share(acknowledged, start, end) for start, end in spans]
    return {
        "pause_seconds": worst_kind,
        "pause": spread(worst_kind),
        "pause_by_kind_seconds": [pauses.by_kind(span) for span in spans],
        "group_pause_seconds": worst_group,
        "group_pause": spread(worst_group),
        "gap_with_no_switch": spread([pauses.worst_kind((start, end - 0.5)) for start, end in before]),
        "claimed_pause_seconds": [step.result.get("write_pause_seconds") for step in steps],
        "held_seconds": [round(step.result.get("held_seconds") or 0, 3) for step in steps],
        "command_seconds": [round(step.end - step.start, 3) for step in steps],
        "waited_for_earlier_orders_seconds": list(map(_waited_seconds, steps)),
        "aborted": sum(step.result.get("outcome") == "aborted" for step in steps),
        "client_errors_during_switches": sum(map(is_error, during)),
        "rate_shares_after": shares,
        "least_rate_share_after": min(shares, default=None),
        "least_rate_share_with_no_switch": min(
            (_rate_share(acknowledged, step.start - 1, step.start) for step in steps), default=None
        ),
        "latency_during_switches_ms": latency_ms(during),
        "steady_latency_ms": latency_ms([call for start, end in before for call in writes if start <= call.end < end]),
        **service_figures(record.calls),
        "write_failures": failures(record.calls),
    }


def _waited_seconds(order: Step) -> float:
    return round(float(sum(step["seconds"] for step in order.result.get("steps", ()) if step["name"] == TURN)), 3)


def _rate_share(acknowledged: list[float], earlier: float, later: float) -> float:
    """Acknowledgements in the second before `later`, as a share of those in the second before `earlier`."""

    def in_second_before(end: float) -> int:
        return bisect(acknowledged, end) - bisect(acknowledged, end - 1)

    return round(in_second_before(later) / max(1, in_second_before(earlier)), 3)
