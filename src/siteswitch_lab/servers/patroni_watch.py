"""Runs beside Patroni on each node, and gets the synchronous replica promoted where Patroni alone would wait.

- A dead leader keeps its key for 20 s. Its key is removed at once if its own machine refuses connections to both
  PostgreSQL and Patroni. Silence changes nothing. Even a mistake loses no commit, since each waits for this replica.
- Patroni promotes no replica that lacks over `maximum_lag_on_failover` of log, which keeps out an old disk. But log
  of no commit counts too. So a synchronous replica that has caught up since it started is named as candidate.

Usage: python patroni_watch.py PATRONI_YAML. It needs only Patroni's own packages, and ends with its parent process.
"""

import contextlib
import logging
import os
import socket
import sys
import time
from typing import Any
from urllib.parse import urlsplit

from patroni import global_config, psycopg  # type: ignore[import-untyped]
from patroni.config import Config  # type: ignore[import-untyped]
from patroni.dcs import get_dcs  # type: ignore[import-untyped]

log = logging.getLogger("patroni_watch")
_POLL_S = 0.25
_RACE_S = 2.0
"""Patroni has this long to choose a leader by itself."""
_STREAM = """SELECT pg_is_in_recovery(), flushed_lsn - '0/0', latest_end_lsn - '0/0'
             FROM (SELECT) one LEFT JOIN pg_stat_wal_receiver ON status = 'streaming'"""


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
        postgresql = self._config["postgresql"]
        address, account = urlsplit(f"//{postgresql['connect_address']}"), postgresql["authentication"]["superuser"]
        login = {"user" if name == "username" else name: value for name, value in account.items()}
        first_end, caught_up, led_at = None, False, time.monotonic()
        connection = psycopg.connect(host=address.hostname, port=address.port, dbname="postgres", **login)
        with contextlib.closing(connection), connection.cursor() as cursor:
            while self.is_wanted():
                cursor.execute(_STREAM)
                is_replica, flushed, end = cursor.fetchone()
                if end is not None:
                    first_end = first_end or end
                    caught_up |= flushed >= first_end
                if not (is_replica and end is None and caught_up) or self._step_in(time.monotonic() - led_at):
                    led_at = time.monotonic()
                time.sleep(_POLL_S)

    def _step_in(self, leaderless_s: float) -> bool:
        """Returns false while the cluster waits for this replica to be promoted."""
        try:
            cluster = self._dcs[self._name].get_cluster()
            settings, leader = global_config.from_cluster(cluster), cluster.leader
            if settings.is_paused or settings.is_quorum_commit_mode or not cluster.sync.matches(self._name):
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
    watch = _Watch(Config(path, validator=None))
    while watch.is_wanted():
        with contextlib.suppress(psycopg.Error):
            watch.follow()
        time.sleep(1)


if __name__ == "__main__":
    main(sys.argv[1])
