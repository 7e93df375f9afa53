"""The drills of large writes, with their figures."""

from collections.abc import Callable

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.behind import catch_up_figures
from siteswitch_lab.bench.emergency import emergency_figures
from siteswitch_lab.drills.base import Drill
from siteswitch_lab.drills.large_writes import LAGGING_REJOIN, LARGE_FILES, LARGE_PAGES
from siteswitch_lab.judge.record import Record
from siteswitch_lab.plan import BARE


@benchmark
def large_pages() -> Benchmark:
    """Time a switch after a stall, under pages of 40 KB on a narrow link."""
    return _timed(LARGE_PAGES, catch_up_figures)


@benchmark
def large_files() -> Benchmark:
    """Measure how far the standby trails uploads of 70 KB."""
    return _timed(LARGE_FILES, lambda _: {})


@benchmark
def lagging_rejoin() -> Benchmark:
    """Time a failover, and a rejoin while blobs lag, under uploads of 90 KB."""
    return _timed(LAGGING_REJOIN, emergency_figures)


def _timed(drill: Drill, figures: Callable[[Record], Figures]) -> Benchmark:
    assert drill.workload
    return Benchmark(drill.workload, drill.script, figures, drill.untested, lab_options=BARE)
