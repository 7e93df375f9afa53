"""The whole of a large lab's trial: its peak load, switches, a power cut with its repair, and lost machines."""

from pathlib import Path
from typing import Any

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge.options import Command, Finite
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale import results
from siteswitch_lab.scale.course import LIMITS_S, STEPS, Course, Run
from siteswitch_lab.scale.power import Hook

_OPTIONS = [
    click.option(
        "--step", "steps", type=click.Choice(STEPS), multiple=True, help="Give it once for each that you want."
    ),
    click.option("--load", type=click.Choice(["rough", "heavy"]), default=Course.load, show_default=True),
    click.option("--reads", type=Finite(10, 10_000_000), default=400_000, show_default=True, help="A second."),
    click.option(
        "--reads-at", type=click.Choice(SITES), help="Send all reads to this site. By default each gets half."
    ),
    click.option("--lags/--no-lags", default=True, help="Whether the stores lag by 0.5 to 3 s, on a lab that can."),
    click.option(
        "--steady-s", type=Finite(3, 600), default=Course.steady_s, show_default=True, help="At each skew of the reads."
    ),
    click.option("--switches", type=click.IntRange(1, 100), default=Course.switches, show_default=True),
    click.option("--lag-s", type=Finite(0, 300), default=Course.lag_s, show_default=True, help="Before the power cut."),
    click.option(
        "--p99-ms", type=Finite(1, 2_000), default=Course.p99_ms, show_default=True, help="The reads' ceiling is here."
    ),
    click.option(
        "--away-until-compared", is_flag=True, help="Keep the old site off until the survivor's stores are compared."
    ),
    click.option(
        "--limit-s",
        "limits_s",
        type=(click.Choice(list(LIMITS_S)), Finite(1, 86400)),
        multiple=True,
        metavar="STEP SECONDS",
        callback=lambda _context, _option, given: LIMITS_S | dict(given),
        help=f"A step's time limit. By default: {', '.join(f'{name} {s}' for name, s in LIMITS_S.items())}.",
    ),
]


def course_options(command: Command) -> Command:
    for option in reversed(_OPTIONS):
        command = option(command)
    return command


@benchmark
@click.option("--hook", default="", help="A command that is given `off` or `on`, and the hosts' addresses.")
@course_options
def scale(lab: Lab, rate: float, hook: str, steps: tuple[str, ...], **settings: Any) -> Benchmark:
    """Put a lab of many machines through every step, under a load over all its keys. It needs --dir."""
    course = Course(rate, steps or STEPS, **settings)
    if course.cuts_power and not hook:
        raise UsageError("The steps `emergency` and `machines` cut machines' power, and so need --hook.")
    folders: list[Path] = []

    def script(trial: Trial) -> None:
        folders.append(trial.folder)
        Run(trial, course, Hook(hook)).take_steps()

    def figures(record: Record) -> Figures:
        return results.figures(folders[0], record) if folders else {}

    return Benchmark(course.workload(lab.folder.plan), script, figures, course.untested)
