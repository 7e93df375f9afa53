"""What one process knows of the places: which its file lists, and which have seats by the newest state it has heard."""

import random
from collections.abc import Callable

from siteswitch.config import Config
from siteswitch.config.relisting import Relister
from siteswitch.protocol import quorum, seats
from siteswitch.protocol.journal import State
from siteswitch.protocol.versions import Version
from siteswitch.runtime.retry import repeat

_LOOK_S = 0.5


class Members:
    def __init__(self, config: Config, place: str) -> None:
        self._config, self._place = config.whole, place
        near = self._config.keepers()[place]
        self._near = random.sample(near, len(near))
        self._state: State | None = None
        self._heard_at: Version = 0
        self._roster: dict[str, tuple[str, ...]] = {}
        self.on_change: Callable[[], None] = lambda: None
        """It is called before anyone can act on the state that changed the seating."""
        self._work_out()

    @property
    def is_known(self) -> bool:
        return self._state is not None

    @property
    def seating(self) -> seats.Seating:
        self.refresh()
        return self._seating

    @property
    def listed(self) -> seats.Listed:
        return _listed(self._config, self._place)

    @property
    def roster(self) -> quorum.Places:
        """Every listed place that is not retired. It is always the same mapping, and changes in place."""
        self.refresh()
        return self._roster

    @property
    def places(self) -> quorum.Places:
        self.refresh()
        return self._places

    @property
    def keepers(self) -> list[str]:
        """The nearest first, in an order of this process's own, so that a site's keepers share its readers. Those with
        no seat come last, since they may lag and hold nothing up."""
        self.refresh()
        return self._keepers

    def view(self) -> Config:
        """The configuration as this place's processes see it. Only a site has one."""
        now, config = self.seating, self._config
        pair = now.pair_of(self._place)
        if not config.places.keys() >= set(pair):  # Its stores refuse every call: see `site/ownership.py`.
            return first_view(config, self._place)
        by_journal = self._place not in now.sites or bool(self._state and self._state.seats.by_journal)
        return config.narrowed(pair, now.witness, by_journal=by_journal)

    def note(self, version: Version, state: State | None) -> None:
        """The state is that of the chain that ends at this version."""
        if state is None or version <= self._heard_at:
            return
        before, self._state, self._heard_at = self._state, state, version
        if state.least_level > self._config.least_level:
            self._config.shut_out_below(state.least_level)
        if before is None or _of_places(before) != _of_places(state):
            self._work_out()
            self.on_change()

    def take_over(self, earlier: "Members") -> None:
        self.note(earlier._heard_at, earlier._state)

    def refresh(self) -> None:
        """Places may have come into the file, or left it."""
        if self._edition != self._config.edition:
            self._work_out()
            self.on_change()

    def _work_out(self) -> None:
        self._edition = self._config.edition
        self._seating = now = seats.seating(self._state, self.listed)
        listed = {
            at: names for at, names in self._config.keepers().items() if at not in now.retired or at == self._place
        }
        self._roster.clear()
        self._roster.update(listed)
        self._places = seats.among(listed, now.counted)
        far = sorted((at for at in listed if at != self._place), key=lambda at: at not in now.counted)
        self._keepers = [*self._near, *(name for at in far for name in listed[at])]


def _listed(config: Config, place: str) -> seats.Listed:
    others = [name for name in config.places if name not in config.sites]
    return seats.Listed(sorted(config.sites, key=lambda name: name != place), others)


def first_view(config: Config, site: str) -> Config:
    """For a process that has heard no state yet. If the file lists a third site, its peer is a guess until then."""
    guess = seats.seating(None, _listed(config.whole, site))
    return config.narrowed(guess.sites, guess.witness, by_journal=False)


async def follow_file(config: Config, place: str, members: Members) -> None:
    """For ever, so that no process needs a restart to learn where a newcomer is."""
    relister = Relister(config)

    async def look() -> None:
        relister.look({place, *members.seating.counted} if members.is_known else config.whole.places)
        members.refresh()

    await repeat("reading the configuration again", look, _LOOK_S)


def _of_places(state: State) -> tuple[object, ...]:
    held, guest = state.seats, state.seats.guest
    return state.writer, state.voters, held.sites, held.witness, held.retired, guest and guest.name
