"""Runs beside Patroni on each node, and gets the synchronous replica promoted where Patroni alone would wait.

- A dead leader keeps its key for 20 s. Its key is removed at once if its own machine refuses connections to both
  PostgreSQL and Patroni. Silence changes nothing. Even a mistake loses no commit, since each waits for this replica.
- Patroni promotes no replica that lacks over `maximum_lag_on_failover` of log, which keeps out an old disk. But log
  of no commit counts too. So the synchronous replica is named as candidate.

It does either only on evidence that this replica has every acknowledged commit: the primary itself has said where its
log ends, and the replica has since flushed that much, on that timeline, with no restart. Later commits waited for it.

Usage: python patroni_watch.py PATRONI_YAML. It needs only Patroni's own packages, and ends with its parent process.
"""

import contextlib
import logging
import os
import socket
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from patroni import global_config, psycopg  # type: ignore[import-untyped]
from patroni.config import Config  # type: ignore[import-untyped]
from patroni.dcs import get_dcs  # type: ignore[import-untyped]
from patroni.postgresql.misc import parse_lsn  # type: ignore[import-untyped]

log = logging.getLogger("patroni_watch")
_POLL_S = 0.25
_RACE_S = 2.0
"""Patroni has this long to choose a leader by itself."""
_STREAM = """SELECT pg_is_in_recovery(), received_tli, flushed_lsn - '0/0'
             FROM (SELECT) one LEFT JOIN pg_stat_wal_receiver ON status = 'streaming'"""


class _LogEnd(NamedTuple):
    """Where a primary said that its log ended."""

    leader: str
    timeline: int
    position: int


def _local_login(postgresql: Any) -> dict[str, Any]:
    """Patroni's own way in, which may be the only one that pg_hba.conf allows a superuser."""
    port, folder, host = Path(postgresql["data_dir"], "postmaster.pid").read_text().splitlines()[3:6]
    if postgresql.get("use_unix_socket") and folder:
        host = folder
    elif host in ("*", "0.0.0.0", "::"):
        host = "localhost"
    account = dict(postgresql["authentication"]["superuser"])
    return {"host": host, "port": port, "dbname": "postgres", "user": account.pop("username", None), **account}


def _is_refused(url: str) -> bool:
    parts = urlsplit(url)
    try:
        socket.create_connection((parts.hostname, parts.port or 0), timeout=1).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


class _Watch:
    def __init__(self, config: Any) -> None:
        self._config, self._name, self._parent = config, config["name"], os.getppid()
        self._dcs = {self._name: get_dcs(config.copy())}

    def is_wanted(self) -> bool:
        return os.getppid() == self._parent

    def follow(self) -> None:
        """For one life of the local server, whose disk cannot have been replaced meanwhile."""
        end: _LogEnd | None = None
        caught_up, led_at = False, time.monotonic()
        connection = psycopg.connect(**_local_login(self._config["postgresql"]))
        with contextlib.closing(connection), connection.cursor() as cursor:
            while self.is_wanted():
                cursor.execute(_STREAM)
                is_replica, timeline, flushed = cursor.fetchone()
                if not is_replica:
                    end, caught_up = None, False
                elif timeline and not (end and end.timeline == timeline):
                    end, caught_up = self._ask_primary(), False
                if end and not caught_up and end.timeline == timeline and flushed >= end.position:
                    log.info("This replica has every commit that %s has acknowledged.", end.leader)
                    caught_up = True
                if timeline or not (end and caught_up) or self._step_in(end.leader, time.monotonic() - led_at):
                    led_at = time.monotonic()
                time.sleep(_POLL_S)

    def _ask_primary(self) -> _LogEnd | None:
        """The stream cannot say this: it gives only the end of the timeline that is being sent."""
        try:
            cluster = self._dcs[self._name].get_cluster()
            if cluster.is_unlocked() or not cluster.sync.leader_matches(cluster.leader.name):
                return None
            login = cluster.leader.conn_kwargs(self._config["postgresql"]["authentication"]["replication"])
            connection = psycopg.connect(**login | {"replication": 1, "connect_timeout": 2})
            with contextlib.closing(connection), connection.cursor() as cursor:
                cursor.execute("IDENTIFY_SYSTEM")
                _, timeline, position, _ = cursor.fetchone()
            # With no database the connection has no encoding, so one of Patroni's two drivers gives bytes.
            return _LogEnd(cluster.leader.name, int(timeline), parse_lsn(os.fsdecode(position)))
        except Exception as error:
            log.warning("The primary cannot be asked where its log ends: %r", error)
            return None

    def _step_in(self, followed: str, leaderless_s: float) -> bool:
        """Returns false while the cluster waits for this replica to be promoted."""
        try:
            cluster = self._dcs[self._name].get_cluster()
            settings, leader = global_config.from_cluster(cluster), cluster.leader
            is_synchronous = cluster.sync.matches(self._name) and cluster.sync.leader_matches(followed)
            if settings.is_paused or settings.is_quorum_commit_mode or not is_synchronous:
                return True
            if cluster.is_unlocked():
                if leaderless_s > _RACE_S and not (cluster.failover and cluster.failover.candidate):
                    log.warning("Nobody leads, and this replica has every commit, so it is named as candidate.")
                    self._dcs[self._name].manual_failover("", self._name)
                return False
            urls = [leader.member.conn_url, leader.member.api_url]
            if leader.name != self._name and all(urls) and all(map(_is_refused, urls)):
                log.warning("The machine of %s says that it is not running, so its key is removed.", leader.name)
                if leader.name not in self._dcs:  # The key goes only if it still has this name.
                    self._dcs[leader.name] = get_dcs(self._config.copy() | {"name": leader.name})
                self._dcs[leader.name].delete_leader(leader)
        except Exception as error:
            log.warning("The cluster's state cannot be read or changed: %r", error)
        return True


def main(path: str) -> None:
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    log.setLevel(logging.INFO)
    watch, failure = _Watch(Config(path, validator=None)), ""
    while watch.is_wanted():
        try:
            watch.follow()
        except (psycopg.Error, OSError, ValueError) as error:
            if failure != (failure := str(error)):
                log.warning("The local server cannot be watched, so only Patroni would promote it: %s", failure)
        time.sleep(1)


if __name__ == "__main__":
    main(sys.argv[1])
