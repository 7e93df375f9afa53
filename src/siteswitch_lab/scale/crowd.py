"""The readers as one load: its rate, what it saw, and the trade of news of writes for its doubtful answers."""

import threading
from collections import Counter, defaultdict
from collections.abc import Collection
from typing import Any, Self

from siteswitch_lab.judge import record
from siteswitch_lab.judge.record import Call, Key
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import key_at
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale.reader import ABSENT, STEPS_PER_DOUBLING
from siteswitch_lab.scale.service import ask_all

_ERRORS = ("unavailable", "unanswered", "shed")
_TRADE_S = 0.5


class Crowd:
    """While its block runs, the readers' doubtful answers go into the trial's record."""

    def __init__(self, trial: Trial) -> None:
        self._trial, self._folder = trial, trial.lab.folder
        self._addresses = {node.address: node.index for node in self._folder.plan.select(role="reader")}
        self._tail = record.Tail(trial.folder)
        self._newest: dict[Key, int] = {}
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._keep_trading)
        self.writes: list[Call] = []
        """Those of the load that have been recorded so far."""
        self.missed_trades = 0

    def __enter__(self) -> Self:
        self.set_rate(0)
        opening = (call for call in self._trial.calls() if call.phase == "opening" and call.status in (200, 404))
        came = self._trade(list(map(_news, opening)), anew=True, seconds=60)
        self._addresses = {address: self._addresses[address] for address in came}
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.set_rate(0)
        self._stop.set()
        self._thread.join()

    def set_rate(self, rate: float, zipf: float = 1.0, sites: Collection[str] = SITES) -> None:
        """These sites share it equally."""
        order = {"rates": dict.fromkeys(sites, rate / len(sites)), "zipf": zipf, "readers": [*self._addresses.values()]}
        ask_all(self._folder, self._addresses, order)

    def figures(self, since: float, until: float) -> dict[str, Any]:
        """Of the reads that were due in the whole seconds between two moments of the wall clock."""
        first, end = int(since) + 1, int(until)
        seconds, kinds = defaultdict[int, Counter[str]](Counter), {"pages": Counter[str](), "files": Counter[str]()}
        for part in ask_all(self._folder, self._addresses, {"since": first, "until": end}, 15).values():
            for second, is_file, counts in part:
                seconds[second].update(counts)
                kinds["files" if is_file else "pages"].update(counts)
        whole = _figures(sum(kinds.values(), Counter()), end - first)
        each = [_figures(seconds[second], 1) for second in sorted(seconds)]
        return whole | {
            **{kind: _figures(counts, end - first) for kind, counts in kinds.items()},
            "p99_ms_by_second": [second["p99_ms"] for second in each],
            "errors_by_second": [second["errors"] for second in each] if whole["errors"] else [],
        }

    def _keep_trading(self) -> None:
        stopping = False
        while not stopping:
            stopping = self._stop.wait(_TRADE_S)
            news = []
            for call in self._tail.new_writes():
                self.writes.append(call)
                if call.acknowledged and call.version > self._newest.get((call.kind, call.key), 0):
                    self._newest[call.kind, call.key] = call.version
                    news.append(_news(call))
            self.missed_trades += len(self._addresses) - len(self._trade(news))

    def _trade(self, news: list[tuple[int, int, int]], *, anew: bool = False, seconds: float = 10) -> Collection[str]:
        """No clocks are compared: a read was sent after the news before it left here, and had ended by now."""
        now = self._trial.now
        answers = ask_all(self._folder, self._addresses, {"news": news, "now": now(), "anew": anew}, seconds)
        sent: dict[tuple[Any, ...], float] = {}
        for *answer, moment in (found for part in answers.values() for found in part):
            sent[tuple(answer)] = max(moment, sent.get(tuple(answer), 0))
        end = now()
        calls = (
            Call(
                "GET", *key_at("media" if key & 1 else "page", key >> 1), site, "load", moment, moment, end,
                status, write, version, flaw=flaw,
            )
            for (site, key, status, version, write, flaw), moment in sent.items()
        )  # fmt: skip
        record.append(self._trial.folder / "calls-readers.jsonl", calls, Call)
        return answers.keys()


def _news(call: Call) -> tuple[int, int, int]:
    key = int(call.key.rpartition("-")[2]) << 1 | (call.kind == "media")
    return key, *(ABSENT if call.method == "DELETE" or call.status == 404 else (call.version, call.write))


def _figures(counts: Counter[str], seconds: int) -> dict[str, Any]:
    steps = sorted((int(step), count) for step, count in counts.items() if step.isdecimal())
    total, below = sum(count for _, count in steps), 0
    latency: dict[str, float] = {}
    for step, count in steps:
        below += count
        for name, share in (("p50_ms", 0.5), ("p99_ms", 0.99), ("worst_ms", 1)):
            if below >= share * total:
                latency.setdefault(name, round(2 ** (step / STEPS_PER_DOUBLING), 1))
    return {
        "per_second": counts["answered"] // max(1, seconds),
        **latency,
        "errors": sum(counts[name] for name in _ERRORS),
        **{name: counts[name] for name in (*_ERRORS, "retried") if counts[name]},
    }
