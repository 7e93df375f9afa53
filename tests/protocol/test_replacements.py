"""A lost write is dropped for a later one only if the state shows that one site made both."""

from types import SimpleNamespace

import pytest

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.lost_writes import replacement
from siteswitch.protocol.versions import pack

KEY = "media", "logo"


@pytest.mark.parametrize(
    ("last_epochs", "replaced"),
    [((1, 5), True), ((3, 5), False), ((7, 5), False), ((7, 8), False)],
    ids=["one site made both", "a move lies between", "a later move hides it", "two later moves hide it"],
)
def test_a_write_of_another_epoch_replaces_only_one_of_its_own_site(last_epochs, replaced):
    earlier = Finding("failover", KEY, pack(3, 10), "lost", ("rows",))
    later = Finding("failover", KEY, pack(5, 10), "lost", ("rows",), "restored")
    state = SimpleNamespace(sites={epoch: SimpleNamespace(wrote_until=pack(epoch, 99)) for epoch in last_epochs})
    assert bool(replacement(earlier, [later], state, [], found=True)) == replaced
