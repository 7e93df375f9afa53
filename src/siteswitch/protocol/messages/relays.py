"""Calls to relays, besides `Renew`."""

from siteswitch.protocol.messages import Call
from siteswitch.protocol.quorum import Voters
from siteswitch.protocol.versions import Version


class AwaitReaders(Call[None]):
    """Returns once a quorum of these voters has cleared a safe version."""

    version: Version
    voters: Voters
