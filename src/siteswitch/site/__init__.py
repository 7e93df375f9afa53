"""One site as a harness process sees it: its own stores, the other site's, and the journal."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property

from siteswitch.config import Config
from siteswitch.journal.client import Journal
from siteswitch.journal.feed import Feed
from siteswitch.network.calls import Network
from siteswitch.protocol.checked import Checked
from siteswitch.protocol.election import Candidate, Mandate
from siteswitch.protocol.journal import Lane
from siteswitch.protocol.tips import Tips
from siteswitch.protocol.versions import Version
from siteswitch.runtime.stopwatch import Stopwatch
from siteswitch.runtime.tasks import Tasks
from siteswitch.site.auditors import Auditors
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.sharded import Stores


@dataclass
class Site:
    config: Config
    """It is `narrowed` to this site, its peer and the witness."""
    name: str
    stores: Stores
    peer: Stores
    """Reached across the link."""
    journal: Journal
    network: Network
    tasks: Tasks
    visit: Callable[[str], SiteStores] | None = None
    """Connects to the stores of any site that is listed, as this one would if that were its peer."""
    reconnect: Callable[[], SiteStores] | None = None
    """Gives its own stores again, with no connection open. Simulated stores have no connections."""
    repaired_at: float = -math.inf
    """When this process was last at work on a repair."""
    checked: dict[tuple[int, Lane, int], Checked] = field(default_factory=dict)
    """By cell, lane and slice, from this process's followers. It outlasts them, which stop for a failover."""
    fetching: defaultdict[tuple[Version, int], Stopwatch] = field(default_factory=lambda: defaultdict(Stopwatch))
    """By recovery and cell: for how long this process has fetched carried bodies for the report."""
    rests_until: float = -math.inf
    """This process's machine is starved, and another auditor has its duties."""
    trailed_at: float = -math.inf
    """When one of its followers was last seconds behind the other site."""

    on_reseating: list[Callable[[], None]] = field(default_factory=list)
    """Each is called once `config` and `peer` have changed."""

    @classmethod
    def assemble(cls, config: Config, name: str, network: Network, own: SiteStores, peer: SiteStores) -> "Site":
        """`peer` belongs to the other site of `config`, if that is narrowed."""
        tasks = Tasks()
        stores, journal = Stores(own), Journal(config, name, network, tasks)
        stores.known_state = journal.state_if_known
        view = journal.members.view() if config.whole is config else config
        site = cls(view, name, stores, stores, journal, network, tasks)
        site.connect_peer(peer)
        return site

    def connect_peer(self, peer: SiteStores) -> None:
        self.peer = Stores(peer)
        self.__dict__.pop("auditors", None)
        for rows in peer.rows:
            if act_for := getattr(rows, "act_for", None):
                act_for(self.writing_epoch)

    @property
    def unlisted(self) -> str:
        """A site that has a seat, and that the configuration does not list."""
        return next((name for name in self.journal.members.seating.sites if name not in self.config.whole.places), "")

    def writing_epoch(self) -> int:
        """0 unless this site writes, as far as this process knows. Only the writer may change the other's rows."""
        state = self.journal.state_if_known()
        return state.epoch if state and state.writer == self.name else 0

    @cached_property
    def auditors(self) -> dict[str, Auditors]:
        """By site."""
        return {place: Auditors(self, place) for place in self.config.sites}

    @cached_property
    def feed(self) -> Feed:
        return Feed(self.journal, self.name, len(self.stores.cells), self.config.slices)

    @property
    def peer_name(self) -> str:
        return self.config.peer_of(self.name)

    def candidate(self, mandate: Mandate) -> Candidate:
        whole = self.config.whole
        return Candidate(self.journal.roster, whole.sites, whole.first_writer, self.name, mandate)

    def knows_every_write(self, tips: Tips) -> bool:
        """A quorum's tips do, unless a site may have been told to go on without them."""
        return self.candidate(Mandate()).is_certain(tips)

    def stores_of(self, site: str) -> Stores:
        return self.stores if site == self.name else self.peer
