"""Every message gives a shard the same number."""

import re
from pathlib import Path

import siteswitch
from siteswitch.protocol import naming
from siteswitch.protocol.owners import Owner, mismatch

BY_HAND = re.compile(r"\b(shard|cache node) (\{|%[ds])|\b(cell|rows) \{[^}]*\+ 1\}", re.IGNORECASE)


def test_no_message_numbers_a_shard_or_a_cache_node_by_itself():
    sources = [path for path in Path(siteswitch.__file__).parent.rglob("*.py") if path != Path(naming.__file__)]
    lines = [f"{path.name}: {line.strip()}" for path in sources for line in path.read_text().splitlines()]
    assert lines
    assert [line for line in lines if BY_HAND.search(line)] == []


def test_shards_count_from_0_as_the_configuration_does():
    first, second = (Owner("id", "east", ("east", "west"), 2, (index,)) for index in range(2))
    assert mismatch(first, second) == "it holds shard 0 of 2, but is listed for shard 1 of 2"
