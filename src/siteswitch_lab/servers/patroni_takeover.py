"""Runs the installed Patroni with four more rules. Run `python patroni_takeover.py CONFIG` in place of `patroni`.

1. A node leads only on evidence that it has every acknowledged commit. Patroni goes by a node's name, but a server
   that has restarted may be on an old disk.
2. A peer that is silent for `detection_seconds` is given up: the replica takes over, or the primary goes on alone.
   So is a primary that crawls. A replica that is only slow stays synchronous, since no other can take over.
3. A primary whose host has kept most of its processors' time for `starved_seconds` is given up too, if its replica's
   machine is healthy and has room for its work.
4. So is a node whose log has stood still for 20 s with something to write, as when its disk hangs.

Patroni's /sync key is the arbiter. A node changes it, by compare-and-set, both before it is promoted and before it
stops waiting for its replica. So only one of the two happens, and a wrong suspicion loses nothing: the old primary can
finish no commit without the replica. model/takeover.pml checks these rules.

They apply under `synchronous_mode: true`, while the cluster is not paused.
"""

import contextlib
import logging
import math
import os
import socket
import sys
import threading
import time
from collections import deque
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import patroni.__main__  # type: ignore[import-untyped]
import psutil
from patroni import global_config, psycopg
from patroni.dcs import Cluster  # type: ignore[import-untyped]
from patroni.dcs.etcd3 import Etcd3  # type: ignore[import-untyped]
from patroni.postgresql.misc import PostgresqlRole, PostgresqlState, parse_lsn  # type: ignore[import-untyped]
from patroni.version import __version__  # type: ignore[import-untyped]

# isort: split
# This one cannot be imported before patroni.postgresql.
import patroni.ha  # type: ignore[import-untyped]

log = logging.getLogger("patroni.takeover")
DETECTION_SECONDS = 0.7
"""The default of `detection_seconds`, which is read from Patroni's dynamic configuration."""
STARVED_SECONDS = 30.0
"""The default of `starved_seconds`, which is read likewise. With 0, no primary is given up for its stolen time."""
_STARVED, _HEALTHY = 0.6, 0.15
"""Shares of a machine's time that its host has stolen."""
_ROOM = 2.0
"""A starved primary does less than it is asked to, so the replica must have so many times its cores to spare."""
_SETTLED = 4
"""So many times `starved_seconds` pass between a server's start and its relieving a primary. A primary that is given
up restarts, so two nodes cannot change places more often."""
_LONG_WORK = """SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'
                AND xact_start < now() - interval '10 s'"""
_HUNG_S = 20.0
_WRITING = """SELECT %s, pg_current_wal_flush_lsn()::text FROM pg_stat_activity
              WHERE wait_event_type = 'IO' AND wait_event ~* '^wal(init)?(sync|write)$'
              UNION SELECT application_name, flush_lsn::text FROM pg_stat_replication WHERE flush_lsn < sent_lsn"""
"""The nodes that have some log to make durable, and how far each has come."""
_TICK_S = 0.1
_CALM_S = 2.0
"""A replica is not made synchronous again until it has been above suspicion for this long."""
_SLOW_S, _SLOW_FOR_S = 2.5, 600.0
"""The longest silence that shows a replica to be slow, and not away, and for how long that counts."""
_FLIPS, _FLIPS_WITHIN_S = 3, 600.0
"""A node that has taken over this often lately waits twice as long before each further takeover."""
_NOSYNC = {"nosync": True, "sync_priority": 0}
_REPLAYED = """SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'startup'
               AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream')"""


class _Position(NamedTuple):
    timeline: int
    lsn: int


class Suspicion:
    """Grows while a peer is silent, and shrinks twice as fast while it answers, so a crawling peer is caught too.

    It counts the observer's own ticks, so that a stall of the observer accuses nobody.
    """

    def __init__(self) -> None:
        self._ticks = 0

    def tick(self, limit_s: float, *, answered: bool, refused: bool = False) -> bool:
        """Whether the peer is now to be given up."""
        limit = max(1, round(limit_s / _TICK_S))
        self._ticks = min(max(self._ticks + (-2 if answered else 3 if refused else 1), 0), limit + 2)
        return self._ticks >= limit


class Silence:
    """Only a replica's unbroken silence counts against it. Once it is dropped, the loss of the primary would stop all
    writes until that returns, which is far worse than slow commits.

    So one that has lately come back from a short silence may be silent for twice as long.
    """

    def __init__(self) -> None:
        self._now = self._ticks = 0
        self._was_refused = False
        self._outlived: dict[int, int] = {}
        """By the length of a silence, when the last such one ended. Both are in ticks."""

    def tick(self, limit_s: float, *, answered: bool, refused: bool = False) -> bool:
        """Whether the replica is now to be given up."""
        self._now += 1
        if answered:
            if self._ticks <= round(_SLOW_S / _TICK_S) and not self._was_refused:
                self._outlived[self._ticks] = self._now
            self._ticks, self._was_refused = 0, False
            return False
        self._ticks, self._was_refused = self._ticks + (3 if refused else 1), self._was_refused or refused
        lately = [ticks for ticks, at in self._outlived.items() if self._now - at < _SLOW_FOR_S / _TICK_S]
        return self._ticks >= max(round(limit_s / _TICK_S), 0 if refused else 2 * max(lately, default=0))


class Processors(NamedTuple):
    """How a machine's time was spent, in cores."""

    busy: float
    stolen: float
    spare: float

    @property
    def is_starved(self) -> bool:
        """Not merely overloaded, which its replica would be too."""
        return self.stolen > _STARVED * sum(self)

    def can_relieve(self, busy: float) -> bool:
        return self.stolen < _HEALTHY * sum(self) and self.spare >= _ROOM * busy


class _Meter:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, Processors]] = deque()
        self.lately: Processors | None = None
        """None until it has watched for long enough."""

    def tick(self, span_s: float) -> None:
        now, samples = time.monotonic(), self._samples
        if samples and now - samples[-1][0] < 1:
            return
        times = psutil.cpu_times()
        busy = times.user + times.nice + times.system + times.irq + times.softirq
        samples.append((now, total := Processors(busy, times.steal, times.idle + times.iowait)))
        while len(samples) > 1 and now - samples[1][0] >= span_s:
            samples.popleft()
        then, before = samples[0]
        spent = (after - earlier for after, earlier in zip(total, before, strict=True))
        self.lately = Processors(*(seconds / (now - then) for seconds in spent)) if 0 < span_s <= now - then else None


class _Peer(threading.Thread):
    """Asks another node's server where its log ends, ten times a second, under the replication account."""

    def __init__(self, login: dict[str, Any]) -> None:
        super().__init__(daemon=True)
        self.login, self.wanted = login, True
        self.suspected, self.suspected_at = False, -math.inf
        self.log_end: tuple[float, _Position] | None = None
        """Its last answer, after the time at which it was asked."""
        self._suspicion, self._silence, self._answered, self._refused = Suspicion(), Silence(), False, False
        self.start()

    def tick(self, limit_s: float, *, leads: bool) -> None:
        answered, self._answered = self._answered, False
        crawls = self._suspicion.tick(limit_s, answered=answered, refused=self._refused)
        is_silent = self._silence.tick(limit_s, answered=answered, refused=self._refused)
        self.suspected = crawls if leads else is_silent
        if self.suspected:
            self.suspected_at = time.monotonic()

    def run(self) -> None:
        while self.wanted:
            with contextlib.suppress(psycopg.Error):
                self._keep_asking()
            try:  # A server that turns us away is alive, and its own Patroni knows why.
                socket.create_connection((self.login["host"], self.login["port"]), timeout=2).close()
                self._answered, self._refused = True, False
            except OSError as error:
                self._refused = isinstance(error, ConnectionRefusedError)
            time.sleep(_TICK_S)

    def _keep_asking(self) -> None:
        limits = {"connect_timeout": 2, "tcp_user_timeout": 5000, "keepalives_idle": 2, "keepalives_interval": 1}
        connection = psycopg.connect(**self.login | limits | {"replication": 1, "application_name": "takeover probe"})
        if hasattr(connection, "prepare_threshold"):  # Psycopg 3 would prepare it, which replication does not allow.
            connection.prepare_threshold = None
        with contextlib.closing(connection), connection.cursor() as cursor:
            while self.wanted:
                asked_at = time.monotonic()
                cursor.execute("IDENTIFY_SYSTEM")
                _, timeline, lsn, _ = cursor.fetchone()
                # With no database the connection has no encoding, so one of Patroni's two drivers gives bytes.
                self.log_end = asked_at, _Position(int(timeline), parse_lsn(os.fsdecode(lsn)))
                self._answered, self._refused = True, False
                time.sleep(_TICK_S)


class Ha(patroni.ha.Ha):  # type: ignore[misc]
    """Patroni's control loop. Each public method overrides one of Patroni's."""

    cluster: Any

    def __init__(self, daemon: Any) -> None:
        super().__init__(daemon)
        self._name = self.state_handler.name
        self._peers: dict[str, _Peer] = {}
        self._takeovers: list[float] = []
        self._meter, self._long_work_at = _Meter(), -math.inf
        self._starved: float | None = None
        """The cores that this primary is using, while it asks to be relieved."""
        self._writing_since: dict[tuple[str, str], float] = {}
        self._forget(None)
        threading.Thread(target=self._keep_watch, daemon=True).start()

    @property
    def _applies(self) -> bool:
        is_exempt = self.is_quorum_commit_mode() or self.is_paused() or self.is_standby_cluster()
        return self.sync_mode_is_active() and not is_exempt

    # Evidence. It lasts for one life of the local server, since no disk is replaced under a running one.

    def _forget(self, server: object) -> None:
        self._server, self._server_seen_at = server, time.monotonic()
        self._goal: tuple[str, _Position] | None = None
        self._caught_up_with = ""
        self._replayed, self._starved = False, None
        self._hung: set[str] = set()
        self._ordered_at: object = None
        """The version of /sync at which an operator named this node as candidate."""

    def _gather_evidence(self) -> None:
        database, leader = self.state_handler, self.cluster.sync.leader
        if (server := database.is_running()) != self._server or database.is_starting() or database.is_primary():
            self._forget(server)
            return
        if self._caught_up_with == leader or not (timeline := database.received_timeline()):
            return
        if not self._goal or (self._goal[0], self._goal[1].timeline) != (leader, timeline):
            # The stream cannot say where the log ends: it gives only the end of the timeline that is being sent.
            answer = peer.log_end if (peer := self._peers.get(leader)) else None
            if not answer or answer[0] < self._server_seen_at or answer[1].timeline != timeline:
                return
            self._goal = leader, answer[1]
        if database.last_operation() >= self._goal[1].lsn:
            log.info("This replica has every commit that %s has acknowledged.", leader)
            self._caught_up_with = leader

    def _has_every_commit(self) -> bool:
        """It has caught up with the primary, and later commits have waited for it."""
        sync = self.cluster.sync
        is_named = sync.leader_matches(self._caught_up_with) and sync.matches(self._name)
        return bool(self._caught_up_with and (is_named or sync.leader_matches(self._name)))

    def _has_longest_log(self) -> bool:
        """Of the nodes that /sync names, any one may be on an old disk. So each must have shown its log."""
        database, cluster = self.state_handler, self.cluster
        self._replayed = self._replayed or bool(database.query(_REPLAYED)[0][0])
        if not self._replayed:
            return False
        own = _Position(database.get_replica_timeline() or 0, database.last_operation())
        others = self.fetch_nodes_statuses([member for member in cluster.members if member.name != self._name])
        if any(each.in_recovery is False or (each.timeline or 0, each.wal_position) > own for each in others):
            return False
        needed = {*cluster.sync.members} - {self._name}
        if own.timeline < cluster.timeline or own.lsn < cluster.status.last_lsn:
            needed |= {each.member.name for each in others} or needed or {"another node"}
        if missing := needed - {each.member.name for each in others if each.tags.get("log_replayed")}:
            log.warning(
                "This node may lack acknowledged commits, so it waits to compare logs with %s. "
                "If that disk is lost for good, run: patronictl failover --candidate %s",
                " and ".join(sorted(missing)),
                self._name,
            )
        return not missing

    def _may_lead(self) -> bool:
        self._gather_evidence()
        order = self.cluster.failover
        if self.state_handler.is_primary():
            return bool(self.cluster.sync.leader_matches(self._name))
        if order and not order.leader and order.candidate == self._name:
            self._ordered_at = self.cluster.sync.version  # Patroni removes the order before it promotes.
        return self._ordered_at == self.cluster.sync.version or self._has_every_commit() or self._has_longest_log()

    def get_effective_tags(self) -> dict[str, Any]:
        tags: dict[str, Any] = super().get_effective_tags()
        if self._applies and self.state_handler.role == PostgresqlRole.REPLICA and not self.is_leader():
            is_same_server = self.state_handler.is_running() == self._server
            if not (is_same_server and self.cluster.sync.leader_matches(self._caught_up_with)):
                tags |= _NOSYNC  # A replica that is called synchronous can take over.
            if is_same_server and self._replayed and self.cluster.is_unlocked() and not self._async_executor.busy:
                tags["log_replayed"] = True  # The position that it reports is final, and no promotion is under way.
        if self._starved is not None and self.is_leader():
            tags["starved"] = self._starved
        if self._name in self._hung and self.is_leader():
            tags["hung"] = True
        return tags

    def update_lock(self, update_status: bool = False) -> Any:
        """An old disk that still has the leader key must not overwrite the position that shows it to be old."""
        return super().update_lock(update_status and (not self._applies or self.state_handler.is_primary()))

    # Promotion.

    def recover(self) -> Any:
        """Patroni would start a crashed primary as a primary again, whatever its disk now holds."""
        if self._applies and self.state_handler.role == PostgresqlRole.PRIMARY:
            self.state_handler.set_role(PostgresqlRole.DEMOTED)
        return super().recover()

    def _handle_crash_recovery(self) -> Any:
        """Recovery in single-user mode adds to the log, so that an old disk could seem to have the longest."""
        is_undecided = self._applies and (self.cluster.is_unlocked() or self.has_lock(False))
        return None if is_undecided else super()._handle_crash_recovery()

    def is_healthiest_node(self) -> bool:
        if self._applies and (self.state_handler.is_starting() or not self._may_lead()):
            return False
        return self._is_fit()

    def _is_fit(self) -> bool:
        """With evidence, Patroni's limit on lag and its wait for a silent peer's answer are needless."""
        if not self._applies or self.cluster.failover or self.state_handler.is_primary():
            return bool(super().is_healthiest_node())
        has_failed = time.time() - self._released_leader_key_timestamp < self.dcs.ttl
        return self.watchdog.is_healthy and not (self.patroni.nofailover or has_failed)

    def process_healthy_cluster(self) -> Any:
        if self._applies:
            self._gather_evidence()
            if self._should_take_over() and self._is_fit() and self._take_over():
                return self.enforce_primary_role("took over", "promoted self to leader by taking over")
        return super().process_healthy_cluster()

    def _should_take_over(self) -> bool:
        """A restart or a switchover that an operator has begun is left to Patroni."""
        cluster = self.cluster
        peer = self._peers.get(cluster.leader.name) if cluster.leader else None
        if (
            not (peer and (peer.suspected or self._is_leader_hung() or self._can_relieve()))
            or cluster.leader.member.state == PostgresqlState.RESTARTING
        ):
            return False
        return self._has_every_commit() and not (cluster.failover and not cluster.failover.scheduled_at)

    def _is_leader_hung(self) -> bool:
        return bool(self.cluster.leader.member.tags.get("hung"))

    def _look_for_hung_disks(self) -> None:
        """Such a node answers every probe. Only the primary can see that its log, or a replica's, stands still."""
        now, writing = time.monotonic(), map(tuple, self.state_handler.query(_WRITING, self._name))
        self._writing_since = {position: self._writing_since.get(position, now) for position in writing}
        limit_s = max(_HUNG_S, _detection_s())
        hung = {name for (name, _), since in self._writing_since.items() if now - since > limit_s}
        self._hung = {self._name} if self._name in hung else hung  # It needs its replica to take over.

    def _can_relieve(self) -> bool:
        busy, own = self.cluster.leader.member.tags.get("starved"), self._meter.lately
        is_settled = time.monotonic() - self._server_seen_at > _SETTLED * _starved_s()
        return busy is not None and own is not None and is_settled and own.can_relieve(busy)

    def _ask_for_relief(self) -> None:
        """Not while a long transaction, such as a bulk load or a migration, would be lost."""
        own, busy = self._meter.lately, None
        if own and own.is_starved:
            if self.state_handler.query(_LONG_WORK)[0][0]:
                self._long_work_at = time.monotonic()
            if time.monotonic() - self._long_work_at > _starved_s():
                busy = math.ceil(2 * own.busy) / 2
        self._starved = busy

    def _take_over(self) -> bool:
        if not self.dcs.write_sync_state(self._name, None, 0, version=self.cluster.sync.version):
            return False
        why = "is on a starved machine" if self._can_relieve() else "does not answer"
        why = "cannot write its log" if self._is_leader_hung() else why
        log.warning("%s %s, so this replica takes over.", self.cluster.leader.name, why)
        self._takeovers = [*self._takeovers[-9:], time.monotonic()]
        self.dcs.take_leader()
        self.load_cluster_from_dcs()
        self.set_is_leader(self.has_lock(False))
        return bool(self.is_leader())

    def process_sync_replication_prepromote(self) -> bool:
        """Every promotion comes here, and sets /sync if that is still as it was when the evidence was weighed."""
        if self._applies and not self._may_lead():
            self.release_leader_key_voluntarily()
            return False
        return bool(super().process_sync_replication_prepromote())

    # Going on without the replica.

    def process_sync_replication(self) -> None:
        cluster = self.cluster
        if not self._applies:
            super().process_sync_replication()
        elif not cluster.sync.leader_matches(self._name):  # Patroni would write its own name back.
            log.warning("%s has taken over.", cluster.sync.leader)
            self.demote("immediate")
        else:
            self._ask_for_relief()
            self._look_for_hung_disks()
            since = time.monotonic() - _CALM_S
            suspects = {name for name, peer in self._peers.items() if peer.suspected_at > since}
            suspects |= self._hung - {self._name}
            self.cluster = _with(cluster, members=[_nosync(m) if m.name in suspects else m for m in cluster.members])
            try:
                if self._drop_from_key():
                    super().process_sync_replication()
            finally:
                self.cluster = _with(self.cluster, members=cluster.members)

    def _drop_from_key(self) -> bool:
        """Patroni skips this if its view of /sync names no replica, but that view may be stale."""
        state, sync = self.state_handler.sync_handler.current_state(self.cluster), self.cluster.sync
        if dropped := state.sync - state.active:
            kept = [name for name in sync.voters if name in state.active]
            if not (sync := self.dcs.write_sync_state(self._name, kept, 0, version=sync.version)):
                return False
            log.warning("This primary goes on without %s.", " and ".join(dropped))
            self.cluster = _with(self.cluster, sync=sync)
        return True

    # Detection, in a thread of its own.

    def _keep_watch(self) -> None:
        while True:
            time.sleep(_TICK_S)
            try:
                self._tick()
            except Exception:
                log.exception("The peers cannot be watched, so a silent one is given up only after Patroni's ttl.")
                time.sleep(self.dcs.loop_wait)

    def _tick(self) -> None:
        cluster, account = self.cluster, self.state_handler.config.replication
        members = [each for each in cluster.members if each.name != self._name and each.conn_url and self._applies]
        logins = {each.name: _login(each.conn_url, account) for each in members}
        for name, peer in self._peers.items():
            peer.wanted = logins.get(name) == peer.login
        kept = {name: peer for name, peer in self._peers.items() if peer.wanted}
        self._peers = {name: kept.get(name) or _Peer(login) for name, login in logins.items()}
        self._meter.tick(_starved_s())
        limit_s = _detection_s()
        flips = sum(at > time.monotonic() - _FLIPS_WITHIN_S for at in self._takeovers)
        for name, peer in self._peers.items():
            leads = cluster.sync.leader_matches(name)
            peer.tick(limit_s * 2 ** max(0, flips + 1 - _FLIPS) if leads else limit_s, leads=leads)
            if peer.suspected and cluster.sync.matches(name) and self.is_leader():
                self.wakeup()
        if self._should_take_over() or self.state_handler.state == PostgresqlState.RESTARTING:
            self.wakeup()  # To take over, or to tell the replica of the restart in time.


def _detection_s() -> float:
    return float(global_config.get("detection_seconds") or DETECTION_SECONDS)


def _starved_s() -> float:
    seconds = global_config.get("starved_seconds")
    return STARVED_SECONDS if seconds is None else float(seconds)


def _login(url: str, account: dict[str, Any]) -> dict[str, Any]:
    options = {"user" if name == "username" else name: value for name, value in account.items()}
    return {"host": urlsplit(url).hostname, "port": urlsplit(url).port or 5432, **options}


def _nosync(member: Any) -> Any:
    return member._replace(data={**member.data, "tags": {**member.tags, **_NOSYNC}})


def _with(cluster: Any, **changes: object) -> Any:
    return Cluster(*(changes.get(field, getattr(cluster, field)) for field in Cluster._fields))


def _send_at_once(dcs: Any, connection: socket.socket, options: object, usual: Any = Etcd3.set_socket_options) -> None:
    """Patroni leaves Nagle's algorithm on, which holds each request to etcd for 40 ms. A takeover makes five."""
    usual(dcs, connection, options)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


if __name__ == "__main__":
    if not __version__.startswith("4.1."):
        sys.exit(f"This script extends the control loop of Patroni 4.1, and {__version__} is installed.")
    patroni.ha.Ha, Etcd3.set_socket_options = Ha, _send_at_once
    patroni.__main__.main()
