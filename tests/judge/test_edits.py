"""The checker of `bench commits` passes a true record, and names each kind of false one."""

import pytest

from siteswitch_lab.judge.edits import Edit, breaches


def edit(verb, word, row, outcome="acknowledged", text=None):
    return Edit(verb, word, row, "east", 0, 1, outcome, text)


RECORD = [
    edit("update", "a", 1, text=" a"),
    edit("update", "unheard", 1, "unknown"),
    edit("update", "refused", 1, "refused"),
    edit("update", "b", 1, text=" a unheard b"),
    edit("update", "dropped", 2, "unknown"),
    *(edit("insert", word, row, text=word) for row, word in ((3, "c"), (4, "d"), (5, "e"), (6, "f"))),
    edit("delete", "g", 4, text="d"),
    edit("delete", "h", 5, "unknown"),
    edit("delete", "i", 6, "refused"),
]
TABLE = {1: " a unheard b", 2: "", 3: "c", 6: "f"}


def broken(table, more=()):
    table = {row: text for row, text in table.items() if text is not None}
    return [promise for promise, found in breaches([*RECORD, *more], range(1, 3), table).items() if found]


@pytest.mark.parametrize("change", [{}, {5: "e"}, {2: " dropped"}])
def test_a_try_with_no_answer_may_take_effect_or_not(change):
    assert broken(TABLE | change) == []


@pytest.mark.parametrize(
    ("change", "more", "promise"),
    [
        ({1: " a unheard"}, [], "lasts"),
        ({1: " a b"}, [], "lasts"),
        ({1: " unheard a b"}, [], "lasts"),
        ({2: None}, [], "lasts"),
        ({3: None}, [], "lasts"),
        ({6: None}, [], "lasts"),
        ({}, [edit("update", "lost", 1, text=" a")], "lasts"),
        ({}, [edit("delete", "j", 5)], "lasts"),
        ({4: "d"}, [], "deleted"),
        ({2: " refused"}, [], "refused"),
        ({2: " unsent"}, [], "refused"),
        ({2: " dropped dropped"}, [], "effect twice"),
        ({}, [edit("insert", "again", 4, text="again")], "handed out twice"),
    ],
)
def test_a_false_record_breaks_its_promise(change, more, promise):
    [found] = broken(TABLE | change, more)
    assert promise in found
