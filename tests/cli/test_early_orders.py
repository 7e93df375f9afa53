"""A command waits for the auditors to upgrade the database, and repeats no order that may have run."""

from unittest import mock

import pytest

from siteswitch.cli import follow
from siteswitch.protocol.operations import NOT_UPGRADED

pytestmark = pytest.mark.bare


def answer(outcome, reason):
    return {"outcome": outcome, "reason": reason, "steps": [], "hooks": []}


EARLY, DONE = answer("refused", f"{NOT_UPGRADED} Nothing changed."), answer("done", "West writes.")


def order(*answers, sleep=None):
    with mock.patch.object(follow.time, "sleep", side_effect=sleep):
        return follow.run(mock.Mock(post=mock.Mock(side_effect=answers)), "failover", {"to": "west"})


def test_an_order_that_came_too_early_is_given_again(capsys):
    assert order(EARLY, EARLY, DONE) == DONE
    assert capsys.readouterr().err.count("Waiting") == 1


@pytest.mark.parametrize("last", [answer("unknown", NOT_UPGRADED), answer("refused", "East answers.")])
def test_no_other_is(last):
    assert order(EARLY, last, DONE) == last


def test_an_interrupt_leaves_the_refusal():
    assert order(EARLY, DONE, sleep=KeyboardInterrupt) == EARLY


def test_so_does_an_upgrade_that_never_comes(monkeypatch):
    monkeypatch.setattr(follow, "_UPGRADE_S", 0)
    assert order(EARLY, DONE) == EARLY
