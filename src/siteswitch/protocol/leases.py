"""Read leases, from both ends.

A site serves reads only under leases from a quorum of keepers. A grant carries every delete that its keeper holds, so
only grants made before a delete can hide it. A keeper clears a delete once each holder has confirmed seeing it or has
no such grant left. A quorum that cleared it and a quorum that leases share a keeper, so no reader is left unaware.

A relay is a holder that passes on what is left of its leases, with all that it knows. It confirms a delete only as far
as a keeper would clear it for the relay's own holders, so the argument covers them too.

Each grantor chooses how long its grants last. With a witness, the sites' keepers grant short leases, and so can clear
a delete soon after a holder falls silent. The witness grants long ones, on which a holder rides out a bad link.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Literal

from siteswitch.protocol import quorum
from siteswitch.protocol.journal import Entry, Fate, Intent, State
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.keepers import Grant, Renew
from siteswitch.protocol.versions import NEWER_THAN_ANY, ORIGIN, Version

LEASE_S = 3.0
HELD_S = 2.8
"""A holder counts from when it asked, and stops early, which allows its clock to run 6% slow."""
SHORT_S = 1.3
_PROBATION_S, _LATELY_S = 0.5, 10.0
"""A holder that has lately been silent for a whole short lease gets still shorter ones."""
_STALLED_S = 0.6
_DEAF_S = 0.8
_FORGET_S = 60.0
_FADING_S = 0.5
"""A relay with less of a lease than this is losing touch with the keepers. It grants none, and its guards move on."""
MAX_DELETES = 100_000
"""Remembered by a holder, and by a keeper for new holders. Beyond that, a site's stores must catch up first."""
PAGE_DELETES = 3_000
"""Sent in one reply. A holder that has missed more gets no lease until it has asked for the rest."""


def _held(granted_s: float) -> float:
    return granted_s * HELD_S / LEASE_S


@dataclass(slots=True)
class _Grantee:
    seen: Version = 0
    heard: Version = 0
    asked_at: float = math.inf
    late_at: float = -math.inf
    grants: deque[tuple[float, Version]] = field(default_factory=deque)
    """When each expires, and how far the holder must have read to use it."""
    unconfirmed: tuple[float, Version] | None = None


class Grantor:
    """A keeper's record of its leases. It is not stored: after a restart it clears nothing until any have run out."""

    def __init__(self, now: float) -> None:
        self._blind_until = now + LEASE_S
        self._holders: dict[str, _Grantee] = {}
        self._leased: dict[str, _Grantee] = {}
        self._ran_at = self._running_since = self._tidied_at = now

    @property
    def holders(self) -> int:
        return len(self._holders)

    def confirm(self, holder: str, seen: Version) -> None:
        if grantee := self._holders.get(holder):
            grantee.seen = max(grantee.seen, seen)

    def grant(
        self, holder: str, seen: Version, through: Version, now: float, heard: Version = 0, seconds: float = LEASE_S
    ) -> float:
        """Returns for how long, or 0."""
        grantee = self._holders.get(holder) or self._holders.setdefault(holder, _Grantee())
        self._note_running(now)
        if now - max(grantee.asked_at, self._running_since) > SHORT_S:
            grantee.late_at = now
        if seconds < LEASE_S and now - grantee.late_at < _LATELY_S:
            seconds = _PROBATION_S
        grantee.seen, grantee.heard, grantee.asked_at = max(grantee.seen, seen), max(grantee.heard, seen, heard), now
        if grantee.unconfirmed is None or grantee.heard >= grantee.unconfirmed[1]:
            grantee.unconfirmed = (now, through)
        elif now - grantee.unconfirmed[0] > _DEAF_S:
            return 0  # It asks but does not hear. More grants would make every delete wait for a lease to end.
        self._leased[holder] = grantee
        grantee.grants.append((now + seconds, through))
        return seconds

    def _note_running(self, now: float) -> None:
        """A grantor that was itself paused blames no holder."""
        if now - self._ran_at > _STALLED_S:
            self._running_since = now
        self._ran_at = now

    def cleared(self, now: float) -> float:
        """Every holder that can still serve has seen the journal up to here."""
        cleared = math.inf
        self._note_running(now)
        for name, grantee in list(self._leased.items()):
            while grantee.grants and grantee.grants[0][0] <= now:
                grantee.grants.popleft()
            if grantee.grants:
                cleared = min(cleared, max(grantee.seen, grantee.grants[0][1]))
            else:
                del self._leased[name]
        if now - self._tidied_at > LEASE_S:
            self._holders = {name: one for name, one in self._holders.items() if now - one.asked_at <= _FORGET_S}
            self._tidied_at = now
        return cleared if now >= self._blind_until else 0


class Notices:
    """The recent entries that holders must hear of, as a keeper keeps them at hand."""

    def __init__(self, since: Version) -> None:
        self.since = since
        self._entries: deque[Entry] = deque()
        self._deletes = 0

    @property
    def newest(self) -> Version:
        return self._entries[-1].version if self._entries else 0

    def add(self, entry: Entry) -> None:
        if entry.urgent or entry.delete_fates:
            self._entries.append(Entry(entry.version, entry.previous, 0, 0, b"", entry.deletes, entry.delete_fates))
            self._deletes += len(entry.deletes)
            while self._deletes > MAX_DELETES or len(self._entries) > 2 * MAX_DELETES:
                self.forget(self._entries[0].version)

    def forget(self, through: Version) -> None:
        self.since = max(self.since, through)
        while self._entries and self._entries[0].version <= through:
            self._deletes -= len(self._entries.popleft().deletes)

    def truncate(self, after: Version) -> None:
        while self._entries and self._entries[-1].version > after:
            self._deletes -= len(self._entries.pop().deletes)

    def lease(
        self, granted: float, after: Version, safe: Version, through: Version, state: State, refusals: Version = 0
    ) -> Grant:
        """A page that is not the last grants nothing. It ends at a safe version, since the holder asks on from it.

        Refusals are told up to `safe`, or up to `refusals` if that is higher.
        """
        lease = Grant(granted, max(after, self.since), safe, through, [], [], state)
        last, refusals = lease.since, max(safe, refusals)
        for entry in reversed(list(takewhile(lambda entry: entry.version > lease.since, reversed(self._entries)))):
            if len(lease.deletes) >= PAGE_DELETES and last < entry.version and last <= safe:
                lease.granted, lease.safe, lease.through = 0, last, last
                break
            lease.deletes += entry.deletes
            # Until a refusal is safe, a failover may still apply the delete.
            lease.fates += (
                fate for fate in entry.delete_fates if fate[1] == Fate.COMMITTED or entry.version <= refusals
            )
            last = entry.version
        return lease


class Holder:
    """What one reading process knows: its leases, the journal's state, and the deletes that its stores may lack."""

    def __init__(self, places: quorum.Places, site: str) -> None:
        """`places` are all that are listed, and may change."""
        self._places, self._site = places, site
        self._leases: dict[str, float] = {}
        self._deletes: dict[Version, Intent] = {}
        self._by_key: dict[Key, list[Intent]] = {}
        self.fates: dict[Version, Fate] = {}
        self.state: State | None = None
        self.safe: Version = 0
        self.seen: Version = 0
        self.floor: Version = ORIGIN
        """Deletes up to here are forgotten, so a store may be used only if it has applied them."""
        self.fills_from: Version = 0
        """A database may fill the cache only if it has applied the deletes up to here."""
        self.required: dict[str, Version] = {}
        self._incarnations: dict[int, Version] = {}
        self.serves_until = 0.0
        self.closed_shards: tuple[int, ...] = ()
        """Those that are yet to be promoted, though a failover has opened the others."""
        self.awaits_revisions = False
        """The site has undone writes, and what it had collected beneath them has yet to come back from the other."""
        self.lacks_below: dict[int, Version] = {}
        """See `State.lacks_below`."""
        self.may_lack_revisions = False
        """Either of those two holds."""
        self.gaps = 0
        """How many times it may have missed deletes, which its site's stores had applied before it asked."""
        self.era = 0
        """It changes whenever the site may have lost keys that it had, unless `on_rollback` was told whose."""
        self.on_rollback: Callable[[int], None] = lambda _: None
        """Is told each shard that is found to have gone backwards."""

    @property
    def settled(self) -> Version:
        """A database that meets the floors has followed the safe outcome of every write up to here."""
        return min(self.floor, self.required.get("rows", 0))

    def rows_floor(self, shard: int) -> Version:
        """A database whose `Floors.rows` is below this has gone backwards, or is an earlier incarnation."""
        if self.state and self.state.writer == self._site and shard in self.state.waiting:
            return NEWER_THAN_ANY  # It serves nothing until it has been promoted.
        return max(self.required.get("rows", 0), self._incarnations.get(shard, 0))

    def accept(self, keeper: str, lease: Grant, asked_at: float) -> Entry:
        """Returns the deletes and fates that were new, under a version at or above those of their own entries."""
        site = lease.state.sites[self._site]
        deletes, fates = [], []
        self.gaps += lease.since > self.safe
        self.floor = max(self.floor, site.floor, lease.since if lease.since > self.safe else 0)
        self.fills_from = max(self.fills_from, site.fills_from)
        for store, mark in (*site.required.items(), ("rows", site.marks.get("rows", 0))):
            self.required[store] = max(self.required.get(store, 0), mark)
        for shard, news in site.incarnations.items():
            self._incarnations[shard] = max(self._incarnations.get(shard, 0), news.announced, news.owed)
        for delete in lease.deletes:
            if delete.version > self.floor and delete.version not in self._deletes:
                self._deletes[delete.version] = delete
                self._by_key.setdefault(delete.key, []).append(delete)
                deletes.append(delete)
        for version, fate in lease.fates:
            if version in self._deletes and version not in self.fates:
                self.fates[version] = fate
                fates.append((version, fate))
        self._forget()
        self.safe = max(self.safe, lease.safe)
        if self.state is None or lease.through >= self.seen:
            self.era += bool(self.state and self._turns_era(self.state, lease.state))
            for shard, news in site.incarnations.items():
                if self.state and news.owed > self.state.sites[self._site].rolled_back:
                    self.on_rollback(shard)
            self.state, self.seen = lease.state, lease.through
        for grantor, seconds in ({keeper: _held(lease.granted)} if lease.granted else lease.passed_on).items():
            self._leases[grantor] = max(self._leases.get(grantor, 0), asked_at + seconds)
        opened = self.state.writer == self._site and self.state.promoted
        self.closed_shards = tuple(self.state.waiting) if opened else ()
        awaited = any(one.standing in ("fenced", "rejoining") for one in self.state.sites.values())
        self.awaits_revisions = awaited and self.state.sites[self._site].overcollected
        self.lacks_below = self.state.lacks_below
        self.may_lack_revisions = self.awaits_revisions or bool(self.lacks_below)
        member = self.state.sites[self._site].standing == "member"
        self.serves_until = quorum.agreed(self._places, self.state.voters, self._leases) if member else 0
        return Entry(self.seen, 0, 0, 0, b"", tuple(deletes), tuple(fates), urgent=bool(deletes))

    def _turns_era(self, before: State, now: State) -> bool:
        """A failover away from the site may have come and gone unseen, unless one election at most lies between."""
        was, site = before.sites[self._site], now.sites[self._site]
        harmless = now.epoch <= before.epoch + 2 and (now.cause == "switch" or now.writer == self._site)
        moved = now.operation != before.operation and not harmless
        if moved or site.standing != was.standing:
            return True
        named = (news.owed for news in site.incarnations.values())
        return site.rolled_back != was.rolled_back and not (
            site.mended <= was.rolled_back < site.rolled_back and site.rolled_back in named
        )

    def remembered(self) -> list[tuple[Intent, Fate | None]]:
        return [(delete, self.fates.get(version)) for version, delete in self._deletes.items()]

    def left(self, now: float) -> dict[str, float]:
        """The seconds that remain of each keeper's lease."""
        return {keeper: min(until - now, HELD_S) for keeper, until in self._leases.items() if until > now}

    def _forget(self) -> None:
        while self._deletes:
            oldest = next(iter(self._deletes.values()))
            if oldest.version > self.floor and len(self._deletes) <= MAX_DELETES:
                return
            self.floor = max(self.floor, oldest.version)
            del self._deletes[oldest.version]
            self.fates.pop(oldest.version, None)
            self._by_key[oldest.key].remove(oldest)
            if not self._by_key[oldest.key]:
                del self._by_key[oldest.key]

    def judge(self, key: Key, version: Version) -> Literal["live", "deleted", "undecided"]:
        """Whether a delete that the stores may lack removes this version of the key."""
        verdict: Literal["live", "undecided"] = "live"
        for delete in self._by_key.get(key, ()):
            if max(version, self.floor) < delete.version:
                fate = self.fates.get(delete.version)
                if fate == Fate.COMMITTED:
                    return "deleted"
                if fate != Fate.REFUSED:
                    verdict = "undecided"
        return verdict


class Sublessor:
    """What a relay adds to its `Holder`: the news that it passes on, and the record of who has been given what."""

    def __init__(self, holder: Holder, now: float) -> None:
        self._holder = holder
        self._notices = Notices(ORIGIN)
        # A relay takes a new name each time it starts, so the keepers wait out whatever its last life granted.
        self.grantor = Grantor(now - LEASE_S)

    def note(self, news: Entry) -> None:
        self._notices.add(news)
        self._notices.forget(self._holder.floor)

    def seen(self, now: float) -> Version:
        return int(min(self._holder.seen, self.grantor.cleared(now)))

    def lease(self, call: Renew, arrived_at: float, now: float) -> Grant | None:
        holder = self._holder
        if holder.state is None:
            return None
        # Keepers tell of a refusal only once it is safe, so none need be held back here.
        lease = self._notices.lease(SHORT_S, call.safe, holder.safe, holder.seen, holder.state, refusals=holder.seen)
        lasting = lease.granted and holder.serves_until > now + _FADING_S
        lease.granted = 0
        if (
            call.holder
            and lasting
            and (seconds := self.grantor.grant(call.holder, call.seen, holder.seen, now, 0, SHORT_S))
        ):
            most_s = _held(now - arrived_at + seconds)
            lease.passed_on = {keeper: min(left_s, most_s) for keeper, left_s in holder.left(arrived_at).items()}
        return lease
