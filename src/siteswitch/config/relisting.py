"""Places that come into a process's file, or leave it, while it runs. Any other change needs a restart."""

import logging
from collections.abc import Collection

from msgspec.structs import force_setattr

from siteswitch.config.exposure import exposures
from siteswitch.config.loading import load
from siteswitch.config.mistakes import ConfigError
from siteswitch.config.settings import Config

log = logging.getLogger(__name__)


class Relister:
    def __init__(self, config: Config) -> None:
        self._config = config.whole
        self._stamp: tuple[int, ...] = ()
        self._edited: Config | None = None

    def look(self, seated: Collection[str]) -> None:
        """A file that does not load changes nothing, since it may be half written. `check` tells of that."""
        if (path := self._config.source) is None:
            return
        try:
            if (stamp := ((found := path.stat()).st_ino, found.st_mtime_ns, found.st_size)) != self._stamp:
                self._stamp, self._edited = stamp, None
                edited = load(path)
                self._edited = None if any(exposures(edited)) else edited
        except (OSError, ConfigError):
            return
        if self._edited:
            relist(self._config, self._edited, seated)


def relist(config: Config, edited: Config, seated: Collection[str]) -> None:
    """Takes in what the edited file says of every place but those that are `seated`, unless such a one is new to it."""
    kept = {name: place for name, place in config.places.items() if name in seated}
    places = {name: kept.get(name, place) for name, place in edited.places.items()} | kept
    names = [name for place in places.values() for nodes in place.nodes().values() for name in nodes]
    shards = {len(place.rows) for place in places.values() if place.rows}
    if places == config.places or len(set(names)) < len(names) or len(shards) > 1:
        return
    log.info("the configuration now lists %s", ", ".join(places))
    force_setattr(config, "places", places)
    if config.first_writer not in places:
        force_setattr(config, "first_writer", edited.first_writer)
    checks = ((hook.health, edited.hooks[name].health) for name, hook in config.hooks.items() if name in edited.hooks)
    for by_site, as_edited in ((config.gateway.caches, edited.gateway.caches), *checks):
        if by_site:
            urls = as_edited | {name: url for name, url in by_site.items() if name in kept}
            by_site.clear()
            by_site.update(urls)
    for kind, source in edited.adopt.buckets.items():
        if kind in config.adopt.buckets and config.adopt.buckets[kind].site not in places:
            config.adopt.buckets[kind] = source
    config.__dict__["edition"] = config.edition + 1
