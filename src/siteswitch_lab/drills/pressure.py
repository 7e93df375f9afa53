"""More than a site can take: too many requests, too many bytes for the link, and no room on a disk."""

import statistics
import time
from collections import Counter

from siteswitch_lab.drills.base import expect_writes, switch_under_load
from siteswitch_lab.judge.bodies import FILE_BYTES
from siteswitch_lab.judge.record import NO_ANSWER, SHED, Call
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.link.conditions import COPIED_STORES

QUICK_SECONDS = 1.0
NOTICE_SECONDS = 2.5
"""For the first two seconds a fault may be a blip, so writes are held for its end and not refused."""
PAGE_P99_SECONDS = 0.4
FLOOD_WRITES_PER_SECOND = 2500
"""About twice what one web process takes. Much more, and it is the clients that are overloaded."""
LINK_MBIT = 10
FULL_SECONDS = 6
CALMING_SECONDS = 5


def _writes(calls: list[Call], start: float, end: float) -> list[Call]:
    return [call for call in calls if call.method != "GET" and start <= call.start < end]


def _failures(writes: list[Call]) -> list[Call]:
    return [call for call in writes if call.status >= 500 or call.status <= 0]


def _percentile(seconds: list[float], percent: int) -> float:
    return round(statistics.quantiles(seconds, n=100, method="inclusive")[percent - 1], 3)


def _expect_prompt(trial: Trial, writes: list[Call], when: str) -> None:
    """A queue with no bound shows as requests that are never answered, or as clients that run out of connections."""
    unanswered = Counter(call.status for call in writes if call.status in (NO_ANSWER, SHED))
    trial.expect(not unanswered, f"each of {len(writes)} writes is answered {when}", dict(unanswered))
    noticed = min(call.start for call in writes) + NOTICE_SECONDS
    refusals = [call.end - call.sent for call in writes if call.status == 503 and call.start > noticed]
    if len(refusals) > 10:
        most = _percentile(refusals, 90)
        what = f"9 in 10 of {len(refusals)} refusals come within {QUICK_SECONDS} s {when}: they took {most} s"
        trial.expect(most < QUICK_SECONDS, what)


def overload(trial: Trial) -> None:
    """One web process is offered about twice what it can take. It refuses the rest quickly, and then recovers."""
    with trial.load():
        with trial.load(writes_per_second=FLOOD_WRITES_PER_SECOND / 3):
            time.sleep(15)  # Until Cassandra's code is compiled, it takes the cores that the clients need.
        with trial.load(writes_per_second=FLOOD_WRITES_PER_SECOND):
            began = trial.now()
            time.sleep(15)
            ended = trial.now()
        time.sleep(CALMING_SECONDS + 5)
    calls = trial.calls()
    flood = _writes(calls, began, ended)
    trial.premise(len(_failures(flood)) > len(flood) / 10, "a tenth more writes than the site could take")
    late = _percentile([call.sent - call.start for call in flood if not call.redirects], 99)
    trial.premise(late < QUICK_SECONDS / 2, f"clients that kept up: 99 in 100 writes left within {late} s")
    _expect_prompt(trial, flood, "under overload")
    taken = Counter(int(call.end) for call in flood if call.acknowledged)
    least = min(taken[second] for second in range(int(began) + 3, int(ended)))
    trial.expect(least > 0, f"writes are taken in every second of the overload: at least {least}")
    failed = _failures(_writes(calls, ended + CALMING_SECONDS, trial.now()))
    trial.expect(not failed, f"no write fails from {CALMING_SECONDS} s after the overload", len(failed))
    switch_under_load(trial)


def swamped_stores(trial: Trial) -> None:
    """Uploads swamp the replicated stores, whose requests time out. Nothing acknowledged is lost."""
    with trial.load(writes_per_second=1000, file_share=0.4, zipf=0):
        time.sleep(20)
    trial.settle(drained=True)
    found = trial.status().get("open_findings")
    trial.expect(found == 0, "the standby finds every file that it comes to copy", found)
    switch_under_load(trial)


def saturated_link(trial: Trial) -> None:
    """Uploads ask for three times the link, with the witness and then without it, and page writes stay quick."""
    uploads = {"writes_per_second": 3 * LINK_MBIT * 125_000 / FILE_BYTES, "file_share": 1, "delete_share": 0}
    spans = {}
    trial.fault("link", mbit=LINK_MBIT)
    with trial.load(), trial.load(**uploads, reads_per_write=0, zipf=0):
        for when in ("with the witness", "without the witness"):
            began, route = trial.now(), f"{trial.writer}>{trial.standby}"
            sent_before = sum(trial.lab.traffic()[route].values())
            time.sleep(20)
            mbit = (sum(trial.lab.traffic()[route].values()) - sent_before) / 125_000 / (trial.now() - began)
            trial.premise(mbit > 0.8 * LINK_MBIT, f"a full link {when}: it carried {mbit:.1f} of {LINK_MBIT} Mbit/s")
            spans[when] = began, trial.now()
            if len(spans) == 1:
                trial.fault("kill", "witness")  # Now every intent must cross the link that the files fill.
    trial.fault("start", "witness")
    trial.fault("link", mbit=1000)
    calls = trial.calls()
    for when, span in spans.items():
        pages = [call for call in _writes(calls, *span) if (call.method, call.kind) == ("PUT", "page")]
        p99 = _percentile([call.end - call.start for call in pages], 99)
        trial.expect(
            p99 < PAGE_P99_SECONDS, f"page writes keep a p99 under {PAGE_P99_SECONDS} s {when}: it was {p99} s"
        )
        trial.expect(not _failures(pages), f"no page write fails {when}", len(_failures(pages)))
    switch_under_load(trial)


def full_disks(trial: Trial) -> None:
    """Each disk is full in turn, and then those of two keepers. What needs one is refused quickly, and resumes."""
    needed = [[f"{trial.writer}-{role}-0"] for role in COPIED_STORES]
    needed.append([f"{trial.writer}-keeper-0", "witness-keeper-0"])
    spared = [[f"{trial.writer}-keeper-0"], [f"{trial.standby}-{role}-0" for role in ("keeper", *COPIED_STORES)]]
    spans = []
    with trial.load(file_share=0.2):
        for names in needed + spared:
            time.sleep(2)
            trial.fault("fill", *names)
            began = trial.now()
            time.sleep(FULL_SECONDS)
            spans.append((names, began, trial.now()))
            trial.fault("free", *names)
            expect_writes(trial, f"once {' and '.join(names)} have room")
            trial.settle()
    calls = trial.calls()
    for names, began, ended in spans:
        writes, when = _writes(calls, began, ended), f"with no room at {' and '.join(names)}"
        _expect_prompt(trial, writes, when)
        if names in needed:
            trial.premise(len(_failures(writes)) > 10, f"writes that failed {when}")
        else:
            trial.expect(not _failures(writes), f"no write fails {when}", len(_failures(writes)))
    switch_under_load(trial)
