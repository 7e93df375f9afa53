"""The roles that run inside a site. A keeper is apart, since it has a disk and no stores."""

from collections.abc import Callable

from siteswitch.auditor.auditor import Auditor
from siteswitch.controller.controller import Controller
from siteswitch.relay.relay import Relay
from siteswitch.scribe.scribe import Scribe
from siteswitch.site import Site

Service = Scribe | Auditor | Controller | Relay

SERVICES: dict[str, Callable[[Site, str], Service]] = {
    "scribe": Scribe,
    "auditor": Auditor,
    "controller": Controller,
    "relay": Relay,
}
