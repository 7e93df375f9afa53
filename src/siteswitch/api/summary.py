"""A report in a few sentences, for people who do not know the harness. Each line of the report is counted once."""

from collections import Counter
from collections.abc import Mapping

from siteswitch.api import views
from siteswitch.operations.run import counted
from siteswitch.protocol.cases import DAMAGE, LOST, FindingState

_GROUPS = {
    "gone": "lost for good, since no site has the data",
    "discarded": "discarded by an operator, who kept another write",
    "lost": "missing the latest write, not yet repaired",
    "maybe_lost": "possibly missing the latest write, not yet repaired",
    "damaged": "unavailable or damaged, not yet repaired",
    "conflict": "waiting for an operator to choose between two writes",
    "waiting": "repaired, but unavailable until a key that they list is repaired or its conflict is settled",
    "served": "served again, but without any of its files that are lost for good",
    "restored": "repaired, with nothing lost",
    "in_time": "deleted as intended: the delete had not arrived, but was applied before anyone could read the data",
    "purged": "deleted earlier. A copy was left, and has been removed",
    "moot": "in need of no repair, since the write never took effect or the key was rewritten or deleted afterwards",
    "tidied": "leftover copies that nothing used, now removed",
    "foreign": "objects that the harness did not store, left alone",
}
"""The worst news comes first."""


def summary(
    operation: views.Operation, counts: Mapping[tuple[str, FindingState], int], doubt: str, waiting: int = 0
) -> list[str]:
    """A paragraph, and then one line for each way in which keys have fared. `doubt` says why there may be more.

    So many of the restored keys are `waiting` for a key that they list.
    """
    groups = Counter[str]()
    for (finding, state), lines in counts.items():
        groups[_group(finding, state, operation.type)] += lines
    groups["waiting"] = min(waiting, groups["restored"])
    groups["restored"] -= groups["waiting"]
    if groups["gone"]:  # A line does not say whether its key got its file back, or was written again without it.
        groups["served"] = min(counts.get(("dangling", "restored"), 0), groups["restored"])
        groups["restored"] -= groups["served"]
    total = groups.total()
    affected = f"It lists {counted(total, 'key')} (pages, files or rows):" if total else "It lists no affected key."
    if tables := ", ".join(operation.unprotected_tables):
        beyond = f"The report does not cover {tables}. Nothing copies those rows, so either site may lack any of them."
        doubt = f"{beyond} {doubt or 'It is complete otherwise.'}"
    opening = " ".join(filter(None, [_event(operation), doubt or "The report is complete.", affected]))
    return [opening, *(f"{groups[name]:,} {words}." for name, words in _GROUPS.items() if groups[name])]


def writes_behind_lines(lines: Mapping[str, int], writes: Mapping[FindingState, int]) -> list[str]:
    """The bad news that a count of keys understates."""
    news: dict[FindingState, str] = {
        "given_up": _GROUPS["gone"],
        "discarded": _GROUPS["discarded"],
        "open": "not yet repaired",
        "conflict": _GROUPS["conflict"],
    }
    understated = (state for state in news if writes.get(state, 0) > lines.get(state, 0))
    return [f"Counting each write of those keys: {writes[state]:,} {news[state]}." for state in understated]


def _group(finding: str, state: FindingState, type_: str) -> str:
    if state == "open":
        return finding if finding in LOST else "damaged"
    if state == "given_up":
        return "foreign" if finding == "orphan" else "gone"
    if state != "removed":
        return state
    if finding == "resurrected":
        return "in_time" if type_ == "failover" else "purged"
    return "tidied" if finding in ("orphan", "stale") else "moot"


def _event(operation: views.Operation) -> str:
    if operation.operation == DAMAGE:
        return "This is the damage that the auditors have found in passing."
    when, who = f"On {operation.started:%Y-%m-%d at %H:%M} UTC,", operation.who or "an operator"
    why = f" ({operation.why})" if operation.why else ""
    if operation.type != "failover":
        return (
            f"{when} {who} ran {'an audit of all stores' if operation.type == 'audit' else f'a {operation.type}'}{why}."
        )
    opened = operation.writes_open_seconds
    reopened = "" if opened is None else f" Writes reopened {opened:,.1f} s later."
    move = f"emergency move to {operation.order['to']}"
    event = f"the {move} that {who} had armed began by itself" if operation.fired else f"{who} ordered an {move}"
    return f"{when} {event}{why}.{reopened}"
