"""The calls that a node answers whatever its role: about itself and, where it can, about its site's stores."""

from typing import Any

from siteswitch.auditor.declining import declining
from siteswitch.auditor.probes import Prober
from siteswitch.config import Config
from siteswitch.network.calls import Handler, Network
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.readiness import Describe, Probe
from siteswitch.protocol.rest import is_routine
from siteswitch.runtime.tasks import Tasks
from siteswitch.site import Site
from siteswitch.site.introspection import Introspection


def describing(handler: Handler, config: Config, name: str, network: Network) -> Handler:
    place, role, _ = config.find(name)
    introspection = Introspection(config, name, place, role, network, Tasks())

    def handle(call: Call[Any]) -> Any:
        return introspection.describe(call.local) if isinstance(call, Describe) else handler(call)

    return handle


def probing(handler: Handler, site: Site, name: str) -> Handler:
    prober = Prober(site, name, site.name)

    def handle(call: Call[Any]) -> Any:
        if not is_routine(call):
            site.journal.rest.stir()
        return prober.handle(call) if isinstance(call, Probe) else handler(call)

    return describing(declining(handle, site, name), site.config, name, site.network)
