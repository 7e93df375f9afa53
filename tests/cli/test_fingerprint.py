"""`check` tells by these digests that a process has not loaded a change."""

import pytest
from msgspec.structs import replace

from siteswitch.config import Replication, Secret
from siteswitch.config.fingerprint import shared_settings
from siteswitch.config.settings import Gateway
from siteswitch_lab.simulation.layout import Layout

CHANGES = {
    "carry_bytes": lambda size: size // 2 + 1,
    "at_risk_seconds": lambda _: 0,
    "acknowledge_early": lambda early: not early,
    "detection_seconds": lambda seconds: seconds + 0.1,
    "private_network": lambda private: not private,
    "replication": lambda _: Replication(rows="journal"),
    "gateway": lambda _: Gateway(caches={"east": Secret("env:REDIS")}),
}


@pytest.mark.parametrize("key", CHANGES)
def test_a_changed_setting_changes_its_digest_alone(key):
    config = Layout().config()
    changed = replace(config, **{key: CHANGES[key](getattr(config, key))})
    differing = shared_settings(changed).items() - shared_settings(config).items()
    assert [name.partition(".")[0] for name, _ in differing] == [key]
