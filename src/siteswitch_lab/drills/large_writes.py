"""Large writes. On a link with room to spare, copying must be bound by neither latency nor itself. On one without,
a switch must stop no kind of write for longer than it may.

Each has a load of its own. The benchmarks of the same names time the first three.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from siteswitch_lab.drills.base import NO_FAILOVER, NO_MOVE, Drill, repair, stall, switch_under_load, unstall
from siteswitch_lab.judge.pauses import gaps, kind_of
from siteswitch_lab.judge.record import Call, Finding, parse_version
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import Sizes, Workload

PUT_SHARE = 0.95  # The rest are deletes.
WARM_UP_SECONDS = 5
UPLOAD_SECONDS = 21
NARROW_MBIT, MAX_PAUSE_SECONDS = 16, 30
LARGE_BYTES = 1 << 20


def large_pages(trial: Trial) -> None:
    """Write 150 pages of 40 KB a second on 150 Mbit/s, stall rows and content for 7 s, and switch."""
    with trial.load():
        time.sleep(WARM_UP_SECONDS)
        stall(trial, "rows", "content")
        time.sleep(7)
        unstall(trial, "rows", "content")
        trial.switch()
        time.sleep(3)


def large_files(trial: Trial) -> dict[str, float | None]:
    """Upload 80 files of 70 KB a second for 21 s, at 160 ms and 600 Mbit/s. The standby must keep up."""
    with trial.load():
        time.sleep(UPLOAD_SECONDS)
        behind = trial.status()["sites"][trial.standby]["stores"]["blobs"]["behind_seconds"]
    stopped = trial.now()
    trial.settle(drained=True)
    trial.expect(behind is not None and behind < UPLOAD_SECONDS / 4, "the standby keeps up with the files", behind)
    return {"behind_seconds": behind, "drained_after_seconds": round(trial.now() - stopped, 1)}


def lagging_rejoin(trial: Trial) -> None:
    """Upload 27 files of 90 KB a second, part the sites for 12 s, fail over, and rejoin while blobs lag by 4 s."""
    with trial.load():
        time.sleep(WARM_UP_SECONDS)
        trial.fault("cut", trial.writer, trial.standby)
        time.sleep(12)
        trial.survey(trial.failover())
        trial.fault("lag", "blobs", 4)
        trial.fault("heal")
        trial.rejoin()
    trial.fault("lag", "blobs", 0)


def overfilled_switch(trial: Trial) -> None:
    """Upload 1.5 times what 16 Mbit/s carry, and switch. The link narrows during the hold, so the switch aborts."""
    words = "switch", "--to", trial.standby, "--drain-timeout-s", "50", "--max-pause-s", str(MAX_PAUSE_SECONDS)
    with trial.load(), ThreadPoolExecutor(1) as background:
        time.sleep(16)
        switch = background.submit(trial.command, *words)
        trial.wait_until(switch.done, 11)
        trial.fault("link", mbit=NARROW_MBIT / 8)
        ended = trial.require(switch.result(), "done", "aborted")
        time.sleep(10)
    trial.fault("link", mbit=1000)
    trial.premise(ended.result["outcome"] == "aborted", "a switch that aborts")
    writes = [call for call in trial.calls() if call.method != "GET" and call.acknowledged]
    for kind in ("page", "delete", "small upload", "upload", "large upload"):
        moments = sorted(call.end for call in writes if _kind_by_size(call) == kind)
        longest = max(end - start for start, end in gaps(moments, (ended.start, ended.end + 5)))
        trial.expect(longest <= MAX_PAUSE_SECONDS, f"{kind}s stop within the allowed pause: for {longest:.1f} s")
    switch_under_load(trial)


def uploads_in_a_power_cut(trial: Trial) -> None:
    """Upload 10 files of about 1 MB a second, stall blobs for 4 s, and later cut the writer's power. None is lost."""
    with trial.load():
        time.sleep(WARM_UP_SECONDS)
        stalled = trial.now()
        stall(trial, "blobs")
        time.sleep(4)
        unstall(trial, "blobs")
        trial.wait_until(lambda: not trial.status()["at_risk_keys"], 30)
        time.sleep(WARM_UP_SECONDS)
        cut = trial.now()
        trial.fault("kill", trial.writer)
    trial.survey(failover := trial.failover())
    uploads = [call for call in trial.calls() if call.method == "PUT" and call.kind == "media" and call.acknowledged]
    trial.premise(sum(call.end > cut - 1 for call in uploads) >= 3, "uploads that were acknowledged in the last second")
    trial.expect(any(call.bare and call.start > stalled for call in uploads), "uploads go on, bare, through a stall")
    versions = {call.version for call in uploads}
    lost = [line.key for line in trial.report(failover).findings if _is_missing(line, versions)]
    trial.expect(not lost, f"none of {len(uploads)} acknowledged uploads is lost", lost[:10])
    repair(trial)


def _is_missing(line: Finding, acknowledged: set[int]) -> bool:
    return line.finding in ("lost", "maybe_lost", "dangling") and parse_version(line.version) in acknowledged


def _kind_by_size(write: Call) -> str:
    if (kind := kind_of(write)) != "media":
        return kind
    return "small upload" if write.size < 32 << 10 else "upload" if write.size <= LARGE_BYTES else "large upload"


def _uploads(per_second: float, size: int, rtt_ms: float | None = None, mbit: float | None = None) -> Workload:
    rate, sizes = per_second / PUT_SHARE, Sizes(size)
    return Workload(range(100), range(2000), rate, file_share=PUT_SHARE, file_sizes=sizes, rtt_ms=rtt_ms, mbit=mbit)


_PAGES = Workload(range(5000), range(100), 150 / PUT_SHARE, file_share=0, page_sizes=Sizes(40_000), mbit=150)
LARGE_PAGES = Drill("large-pages", large_pages, NO_FAILOVER, workload=_PAGES)
LARGE_FILES = Drill("large-files", large_files, NO_MOVE, workload=_uploads(80, 70_000, rtt_ms=160, mbit=600))
LAGGING_REJOIN = Drill("lagging-rejoin", lagging_rejoin, (PLANNED,), workload=_uploads(27, 90_000))
_UPLOADS = replace(_uploads(10, 0), files=range(200), file_sizes=Sizes(700_000, 0.8, 8 << 20))
UPLOADS = Drill("uploads-in-a-power-cut", uploads_in_a_power_cut, (PLANNED,), {"carry_bytes": None}, _UPLOADS)
_MIXED = Sizes(100_000, 1.6, 1_500_000)
_FILES_PER_SECOND = 1.5 * NARROW_MBIT * 125_000 / _MIXED.mean
_BULK = Workload(range(500), range(1000), 3 * _FILES_PER_SECOND, file_share=1 / 3, file_sizes=_MIXED, mbit=NARROW_MBIT)
OVERFILLED_SWITCH = Drill("overfilled-switch", overfilled_switch, NO_FAILOVER, {"carry_bytes": None}, _BULK)
