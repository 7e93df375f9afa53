from pathlib import Path

import pytest
from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import TRANSITIONS, Ending, end, foremost, lines_for

SEEN = Finding("f", ("media", "a"), 5, "dangling", ("blobs",))


@pytest.mark.parametrize(("before", "after"), TRANSITIONS)
def test_every_transition_outranks_the_line_that_it_replaces_and_is_in_the_manual(before, after):
    line = replace(SEEN, state=before, reopened=2)
    [moved] = lines_for([SEEN], [line]) if after == "open" else [end(line, Ending(after))]
    assert moved.state == after
    assert moved.rank > line.rank
    manual = (Path(__file__).parents[2] / "docs/commands.md").read_text().lower()
    assert f"| `{before}` | `{after}` | {TRANSITIONS[before, after]}. |" in manual


def test_a_transition_that_is_not_in_the_table_is_a_bug():
    with pytest.raises(AssertionError):
        end(replace(SEEN, state="discarded"), Ending("restored"))


@pytest.mark.parametrize("state", ["open", "removed", "given_up"])
def test_only_a_repaired_line_opens_again(state):
    assert lines_for([SEEN], [replace(SEEN, state=state)]) == []


@pytest.mark.parametrize(
    "line",
    [
        Finding("f", SEEN.key, 4, "lost", ("rows",)),
        Finding("f", SEEN.key, 4, "lost", ("rows",), "conflict"),
        Finding("f", SEEN.key, 6, "dangling", ("blobs",), "given_up"),
    ],
)
def test_damage_takes_no_lost_writes_line_and_hides_under_no_newer_one(line):
    assert lines_for([SEEN], [line]) == [SEEN]
    assert SEEN.identity != line.identity
    assert foremost([line, SEEN]) == SEEN
