"""Controllers of release 0.3.0 read findings only in the first shard, so it gets a copy of each while any may run."""

from siteswitch.protocol.journal import State
from siteswitch.protocol.messages.readiness import Guards
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.ownership import lacks_id

_ANSWER_S = 3.0


def may_have_old_controllers(site: Site, state: State) -> bool:
    """They are upgraded after the scribes."""
    return lacks_id(site, state) or state.old_controllers


async def expect_new_controllers(site: Site) -> None:
    """Raises unless each answers a call which that release does not know."""
    names = [name for place in site.config.places.values() for name in place.controllers]
    await together(site.network.call(name, Guards(), _ANSWER_S) for name in names)
