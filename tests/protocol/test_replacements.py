"""A lost write is dropped for a later one only if the state shows that the later one's site held it."""

from types import SimpleNamespace

import pytest

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.lost_writes import replacement
from siteswitch.protocol.versions import pack

KEY = "media", "logo"


def is_replaced(last_epochs, failovers=(), voids=()):
    earlier = Finding("failover", KEY, pack(3, 10), "lost", ("rows",))
    later = Finding("failover", KEY, pack(5, 10), "lost", ("rows",), "restored")
    sites = {epoch: SimpleNamespace(wrote_until=pack(epoch, 99)) for epoch in last_epochs}
    state = SimpleNamespace(sites=sites, failovers=[pack(epoch, 1) for epoch in failovers])
    return bool(replacement(earlier, [later], state, voids, found=True))


@pytest.mark.parametrize(
    ("last_epochs", "replaced"),
    [((1, 5), True), ((3, 5), False), ((7, 5), False), ((7, 8), False)],
    ids=["one site made both", "a move lies between", "a later move hides it", "two later moves hide it"],
)
def test_a_write_of_another_epoch_replaces_only_one_of_its_own_site(last_epochs, replaced):
    assert is_replaced(last_epochs) == replaced


@pytest.mark.parametrize(
    ("failovers", "voids", "replaced"),
    [((1, 6), [], True), ((1, 5, 6), [], False), ((4, 6), [], False), ((1, 6), [(pack(3, 5), pack(4, 1))], False)],
    ids=["a switch", "a failover", "the list begins too late", "a voided range"],
)
def test_it_replaces_one_of_the_other_site_if_no_failover_lies_between(failovers, voids, replaced):
    assert is_replaced((3, 5), failovers, voids) == replaced
