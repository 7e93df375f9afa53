"""A whole deployment: the production keepers, scribes, auditors, controllers and guards, on simulated machines."""

import asyncio
import copy
import random
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from msgspec.structs import replace

from siteswitch.config.relisting import relist
from siteswitch.controller.guest import GuestController
from siteswitch.guard import Guard
from siteswitch.journal.keeper import Keeper
from siteswitch.journal.members import Members, first_view
from siteswitch.node.answering import describing, probing
from siteswitch.node.services import MADE_ANEW, SERVICES, run_until_reseated
from siteswitch.protocol.journal import Carriage, Fate, Placement, State
from siteswitch.protocol.keys import Key, Result, Revision, Verdict, Write
from siteswitch.protocol.transactions import rows_of
from siteswitch.protocol.versions import Version, epoch_of, show
from siteswitch.site import Site
from siteswitch.site.reseating import follow_seats
from siteswitch_lab.simulation.disks import Disk
from siteswitch_lab.simulation.events import Events
from siteswitch_lab.simulation.layout import NEW_SITE, SITES, Layout
from siteswitch_lab.simulation.links import Links, Listener, SimulatedNetwork, resolve
from siteswitch_lab.simulation.loop import Process, VirtualLoop
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.storage import SiteStorage, Storage
from siteswitch_lab.simulation.transaction import Transaction

T = TypeVar("T")

_DRIFT = 0.02
"""The leases allow two clocks to differ by 6%."""


class Gone(Exception):
    """The process died, or did not answer in time."""


class World:
    def __init__(self, loop: VirtualLoop, events: Events, seed: int, layout: Layout | None) -> None:
        self.loop, self.events, self.seed = loop, events, seed
        random.seed(seed)  # The product draws from it too, and a run must repeat exactly.
        self._dice = self.dice("clocks")
        self.layout = layout = layout or Layout.draw(self.dice("layout"))
        self.config = layout.config()
        self.links = Links(loop, self.dice("links"), layout.round_trip_seconds)
        self.network = SimulatedNetwork(loop, self.links, events)
        self.storage = Storage(layout, loop, self.links, events, self.dice("storage"))
        self.storage.on_uncommitted = self._note_if_applied
        self.storage.on_commit, self.storage.on_applied_rows = self._note_shown, self._note_applied_transaction
        self.network.lag_seconds = lambda store: self.storage.weather.lag_seconds.get(store, 0)
        self.nodes: dict[str, tuple[str, str]] = {}
        """The place and role of each."""
        self.disks: dict[str, Disk] = {}
        self.on_erasure: Callable[[list[Version]], None] = lambda _: None
        self.services: dict[str, Any] = {}
        self._stopped_by: dict[str, int] = {}
        self._add_nodes()
        self.moved_by: set[str] = set()
        """The operations that truly moved the writer."""
        self.opened_by: dict[int, str] = {}
        """For each epoch that acknowledged a write, the operation that gave its site the writing."""
        self.transactions: list[Transaction] = []
        """Every one that was begun, and a copy for each further try of one that a recovery has applied."""
        self._lives = 0
        self._asked: dict[str, list[asyncio.Future[Any]]] = {}

    def _add_nodes(self) -> list[str]:
        config, webs = self.config, range(self.layout.web_processes)
        nodes: dict[str, tuple[str, str]] = {name: config.find(name)[:2] for name in config.node_names()}
        nodes |= {f"{site}-web-{index}": (site, "web") for site in config.sites for index in webs}
        new = [name for name in nodes if name not in self.nodes]
        self.nodes |= nodes
        self.disks |= {name: self.new_disk() for name in new if nodes[name][1] == "keeper"}
        self._stopped_by |= dict.fromkeys(new, 1)
        return new

    def list_newcomers(self) -> None:
        """As `lab add` does: every process's file lists them, and they start with nothing."""
        relist(self.config, self.layout.config(with_newcomers=True), self.config.places)
        for rows in self.storage.sites[NEW_SITE].rows:
            at_once(rows.install(self.config.slices))
        for name in self._add_nodes():
            self.start(name)

    @property
    def sites(self) -> tuple[str, ...]:
        """The two that have seats."""
        state = self.state() if self.layout.newcomers else None
        return (state and state.seats.sites) or SITES

    @property
    def members(self) -> dict[str, SiteStorage]:
        return {name: self.storage.sites[name] for name in self.sites}

    def peer_of(self, site: str) -> str:
        return next(name for name in self.sites if name != site)

    def dice(self, purpose: str) -> random.Random:
        """Each part draws from its own, so that a change to one disturbs the others less."""
        return random.Random(f"{self.seed} {purpose}")

    def named(self, place: str | None = None, role: str | None = None) -> list[str]:
        return [name for name, (at, does) in self.nodes.items() if place in (None, at) and role in (None, does)]

    def process(self, name: str) -> Process:
        return self.network.listeners[name].process

    def state(self) -> State | None:
        """The newest on any keeper's disk."""
        entries = [entry for disk in self.disks.values() if (entry := disk.newest_with_state())]
        return max(entries, key=lambda entry: entry.version).state if entries else None

    def journal_start(self) -> Version:
        """Some keeper has collected the journal up to here."""
        firsts = [first for disk in self.disks.values() if (first := next(disk.entries(0), None))]
        return max((first.previous for first in firsts), default=0)

    def journal_end(self) -> Version:
        return max((entry.version for disk in self.disks.values() if (entry := disk.last())), default=0)

    def moves(self) -> set[str]:
        """The operations that have opened an epoch, as far as the keepers and the clients remember."""
        states = (entry.state for disk in self.disks.values() for entry in disk.entries(0))
        return self.moved_by | {state.operation for state in states if state}

    def note_write(self, version: Version) -> None:
        if (state := self.state()) and state.epoch == epoch_of(version):
            self.moved_by.add(state.operation)
        if (epoch := epoch_of(version)) not in self.opened_by:
            states = (entry.state for disk in self.disks.values() for entry in disk.entries(0))
            self.opened_by[epoch] = next((s.operation for s in states if s and s.epoch == epoch), "")

    def _note_if_applied(self, revision: Revision) -> None:
        """An early put counts as committed once a recovery has recorded that. `Promises` judges whether it may."""
        storage, version = self.storage, revision.version
        for disk in self.disks.values():
            for records in (entry.records() for entry in disk.entries(version)):
                if records.carried.get(version) == Carriage.APPLIED:
                    storage.committed[version] = Write(replace(revision, request=None), request=revision.request)
                    if writer := self._writer_at(version):
                        storage.committed_at[version] = writer
                    if (version, Fate.PRESUMED) in records.fates:
                        storage.presumed.add(version)
        if version in storage.committed:
            storage.applied.add(version)
            self.events.reach("an early put was applied that no database had committed")

    def _writer_at(self, version: Version) -> str:
        """A write belongs to the site that gave it its version, whichever applies it."""
        entries = (disk.last(at_most=version, with_state=True) for disk in self.disks.values())
        states = [entry.state for entry in entries if entry and entry.state]
        return max(states, key=lambda state: state.opened).writer if states else ""

    def _begun_as(self, placement: Placement) -> Transaction | None:
        """None for a repair's own."""
        return next((one for one in self.transactions if one.placement == placement), None)

    def _note_shown(self, placement: Placement) -> None:
        if begun := self._begun_as(placement):
            begun.decided_by = self.journal_end()

    def _placed_rows(self, least: Version) -> dict[tuple[Key, Version, bool], Placement]:
        """From that version on: the key and version of each, and whether it is deleted."""
        records = [entry.records() for disk in self.disks.values() for entry in disk.entries(least)]
        places = {first: placement for some in records for first, placement in some.placed.items()}
        intents = {intent.version: intent for some in records for intent in some.intents if intent.version in places}
        return {(r.key, r.version, r.deleted): places[first] for first, one in intents.items() for r in rows_of(one)}

    def _note_applied_transaction(self, site: str, revisions: list[Revision]) -> None:
        """A database has been given rows that none had committed. Each must be a row of a placed transaction."""
        placed = self._placed_rows(min(row.version for row in revisions))
        for row in revisions:
            if not (placement := placed.get((row.key, row.version, row.deleted))):
                self.events.offend("whole_transactions", f"{row.key[1]} {show(row.version)} was applied with no place")
            elif (begun := self._begun_as(placement)) and begun.rows[0][:2] == row.key:
                self.transactions.append(applied := copy.copy(begun))
                applied.revisions, applied.outcome = begun.numbered(row.version), "unknown"
                applied.decided_by = self.journal_end()
            self.storage.note_verdict(self._writer_at(row.version) or site, Write(row), Verdict(Result.REPLACED))
        self.events.reach("a transaction was applied that no database had committed")

    def new_disk(self) -> Disk:
        def has_power() -> bool:
            self.events.trip("sync")
            return self.loop.current.alive

        disk = Disk(has_power)
        disk.shelf.on_erasure = lambda versions: self.on_erasure(versions)
        return disk

    def start(self, name: str) -> None:
        """Undoes one `kill`. The node runs again once every one has been undone."""
        self._stopped_by[name] -= 1
        if not self._stopped_by[name]:
            self._lives += 1
            rate, offset = 1 + self._dice.uniform(-_DRIFT, _DRIFT), self._dice.uniform(100, 10_000)
            listener = self.network.listeners[name] = Listener(Process(name, self.nodes[name][0], rate, offset))
            if name in self.disks:
                self.disks[name].rollback()
            self.loop.start(listener.process, self._run(name, listener))

    def kill(self, name: str, *, silently: bool = False) -> None:
        self._stopped_by[name] += 1
        listener = self.network.listeners[name]
        if listener.process.alive:
            self.loop.kill(listener.process)
            self.services.pop(name, None)
            for answer in self._asked.pop(name, ()):
                resolve(answer, Gone(f"{name} died"))
            if not silently:
                self.network.hang_up(listener)

    async def ask(self, name: str, work: Coroutine[Any, Any, T], timeout_s: float) -> T:
        """Run `work` inside a node, as a request from outside would. It goes on even if we stop waiting."""
        answer, process = self.loop.create_future(), self.process(name)

        async def serve() -> None:
            try:
                outcome: object = await work
            except Exception as error:
                outcome = error
            if process.alive:
                resolve(answer, outcome)

        self.loop.start(process, serve())
        self._asked.setdefault(name, []).append(answer)
        timer = self.loop.call_later(timeout_s, resolve, answer, Gone(name))
        try:
            result: T = await answer
        finally:
            timer.cancel()
        return result

    async def _run(self, name: str, listener: Listener) -> None:
        place, role = self.nodes[name]
        try:
            if role == "keeper":
                self.services[name] = keeper = Keeper(self.config, name, self.network, self.disks[name])
                listener.handler = describing(keeper.handle, self.config, name, self.network)
                return await keeper.run()
            known: Members | None = None
            while site := self._open_site(place, known, follows_seats=role not in MADE_ANEW):
                if role == "web":
                    self.services[name] = Guard(site, f"{name}/{self._lives}")
                    return None
                service, known = SERVICES[role](site, name), site.journal.members
                listener.handler = probing(service.handle, site, name)
                self.services[name] = None if isinstance(service, GuestController) else service  # It has no API.
                await (
                    run_until_reseated(site, service) if role in MADE_ANEW and self.layout.newcomers else service.run()
                )
        except Exception as error:
            self.events.crashed(error)

    def _open_site(self, place: str, known: Members | None, *, follows_seats: bool) -> Site:
        view = known.view() if known else first_view(self.config, place)
        site = Site.assemble(
            view, place, self.network, self.storage.connect(place), self.storage.connect(view.peer_of(place))
        )
        if known:
            site.journal.members.take_over(known)
        if follows_seats:
            follow_seats(site, lambda: site.connect_peer(self.storage.connect(site.peer_name)))
        return site
