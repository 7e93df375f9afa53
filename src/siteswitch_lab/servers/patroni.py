"""PostgreSQL under Patroni: a synchronous replica in the same site takes over, with the logical slots."""

import base64
import json
import shlex
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from siteswitch_lab import processes
from siteswitch_lab.configs import DATABASE, USER, rows_tls
from siteswitch_lab.credentials import member_tls
from siteswitch_lab.folder import draft_of, remove, run
from siteswitch_lab.http import call
from siteswitch_lab.servers import etcd
from siteswitch_lab.servers.postgres import WAL_SEGMENT_MIB, Database, login, slot_of, unprivileged

# A former primary that was not copied afresh keeps its own slots, which then block the copies from the new primary.
_DROP_OWN_SLOTS = """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE pg_is_in_recovery() AND failover AND NOT synced"""


class Patroni(Database):
    @property
    def _scope(self) -> str:
        return f"{self.node.place}-{self.plan.shard_of(self.node)}"

    def prepare(self) -> list[str]:
        if not self._has_a_copy():
            self._forget_lost_cluster()
            if self.plan.here and self.members[0] not in self.plan.local and not self.folder.ready.exists():
                Patroni(self.folder, self.members[0]).arrives()  # The inventory gave the first a primary's machine.
        if self.is_empty() or (self.disk / "PG_VERSION").exists():
            self._link_first_copy()
        self.prepare_disk()
        path = self.write_settings("yaml", json.dumps(self._settings(), indent=2))
        # Without -P, this very file would hide the package of its name from the script beside it.
        return unprivileged(sys.executable, "-P", str(Path(__file__).with_name("patroni_takeover.py")), str(path))

    @property
    def data_dir(self) -> Path:
        """A symbolic link, for the reason that patroni-clone.sh gives."""
        return self.disk / "current"

    def _has_a_copy(self) -> bool:
        return any(self.disk.glob("copy-*/PG_VERSION")) or (self.disk / "PG_VERSION").exists()

    def _link_first_copy(self) -> None:
        """It is an empty folder, or the disk of a lab of 0.3.0, which was the data directory itself."""
        draft = draft_of(self.disk)
        remove(draft)
        if self.is_empty():
            run(unprivileged("mkdir", "--mode=700", str(draft)))
        else:
            self.disk.rename(draft)
            self.disk.mkdir(mode=0o700)
        draft.rename(self.disk / "copy-first")
        self.data_dir.symlink_to("copy-first")

    def roots(self) -> list[int]:
        """Patroni detaches the server that it starts."""
        return super().roots() + processes.started_as("postgres", "-D", str(self.data_dir))

    def finish(self) -> None:
        """When PostgreSQL starts is up to Patroni, which may first have to wait for etcd or for a primary."""

    def settle(self) -> None:
        def protected() -> bool:
            roles = {member["role"] for member in self.cluster()}
            others = (Patroni(self.folder, node) for node in self.members if node != self.node)
            return "leader" in roles and ("sync_standby" in roles or all(other.is_late() for other in others))

        self.wait("to have a primary and a synchronous replica", protected)

    def leader(self) -> str:
        return self._member("role", "leader")

    @contextmanager
    def patient(self) -> Iterator[None]:
        """Meanwhile no replica takes over from a primary that is only slow to answer, which would end a bulk load."""
        self.control("edit-config", "--set", "detection_seconds=600")
        try:
            yield
        finally:
            self.control("edit-config", "--set", "detection_seconds=null")

    def control(self, *words: str) -> None:
        """Runs patronictl."""
        run([*self._patronictl, *words, "--force"])

    @property
    def _patronictl(self) -> list[str]:
        own_file = self.folder.conf / f"{self.node.name}.yaml"
        return [sys.executable, "-c", "from patroni.ctl import ctl; ctl()", "-c", str(own_file)]

    def _member(self, field: str, value: str) -> str:
        """Its name, or an empty string."""
        return next((member["name"] for member in self.cluster() if member[field] == value), "")

    def cluster(self) -> Any:
        """The shard's members, as this node's Patroni sees them."""
        return call(f"https://{self.node.at('patroni')}/cluster", tls=member_tls(self.folder))["members"]

    def _forget_lost_cluster(self) -> None:
        """Once every disk of the shard is empty, Patroni would wait for good for the old cluster's primary."""
        others = [Patroni(self.folder, node) for node in self.members if node != self.node]
        first_start = not self.folder.ready.exists() and any(other.roots() for other in others)
        if not first_start and all(other.node in self.plan.local and not other._has_a_copy() for other in others):
            first, last = (base64.b64encode(f"/service/{self._scope}{end}".encode()).decode() for end in "/0")
            members = self.plan.select(self.node.place, "etcd")
            with suppress(OSError):  # Then etcd is starting too, as a rule on empty disks of its own.
                etcd.ask(self.folder, members, "kv/deleterange", {"key": first, "range_end": last})

    def _settings(self) -> dict[str, Any]:
        first_sql = [f"CREATE DATABASE {DATABASE}"]
        first_sql += [] if self.plan.options.superuser else [f"\\connect {DATABASE}", self.harness_role()]
        account = {"username": USER, "password": self.folder.secret("rows"), **rows_tls(self.folder)}
        psql = shlex.join([self.program("psql"), "-X", *login(self.node), "-c", _DROP_OWN_SLOTS, DATABASE])
        tidy = shlex.join(["sh", "-c", f"PGPASSWORD=$(cat {shlex.quote(str(self.folder.secrets / 'rows'))}) {psql}"])
        certificate = {"certfile": str(self.folder.cert_file), "keyfile": str(self.folder.key_file)}
        first_log = [{"waldir": str(self.wal / "copy-first")}] if self.wal else []
        slots = {
            "sync_replication_slots": "on" if self.plan.stores_can_replicate else "off",
            # The other site gets no row that a takeover here could lose. It is set for each node, because each names
            # the other.
            "synchronized_standby_slots": ",".join(slot_of(n) for n in self.members if n != self.node),
        }
        return {
            "scope": self._scope,
            "name": self.node.name,
            "restapi": {
                "listen": self.node.at("patroni"),
                "connect_address": self.node.at("patroni"),
                "authentication": {"username": USER, "password": self.folder.secret("patroni")},
                "cafile": str(self.folder.ca_file),
                "verify_client": "required",
                **certificate,
            },
            "ctl": {"cacert": str(self.folder.ca_file), **certificate},
            "etcd3": {
                "hosts": [node.address for node in self.plan.select(self.node.place, "etcd")],
                "protocol": "https",
                "cacert": str(self.folder.ca_file),
                "cert": str(self.folder.cert_file),
                "key": str(self.folder.key_file),
            },
            "bootstrap": {
                "dcs": {
                    "ttl": 20,  # Patroni's least.
                    "loop_wait": 1,
                    "retry_timeout": 5,
                    "synchronous_mode": True,
                    "failsafe_mode": True,
                    # A crashed primary's disk may be an old copy. So its replica takes over, and it is copied afresh.
                    "primary_start_timeout": 0,
                    "ignore_slots": [{"type": "logical"}],
                    "postgresql": {"use_pg_rewind": self.plan.options.small_disks, "parameters": self.parameters()},
                },
                "initdb": [{"encoding": "UTF8"}, {"locale": "C"}, {"wal-segsize": str(WAL_SEGMENT_MIB)}, *first_log],
                "post_bootstrap": shlex.join([self.program("psql"), "-X", *(f"--command={sql}" for sql in first_sql)]),
            },
            "postgresql": {
                "listen": self.node.address,
                "connect_address": self.node.address,
                "data_dir": str(self.data_dir),
                "bin_dir": str(self.programs),
                "pgpass": str(self.folder.run / f"{self.node.name}.pgpass"),
                "authentication": {"superuser": account, "replication": account},
                "callbacks": {"on_start": tidy, "on_role_change": tidy},
                "pg_hba": self.access_rules(),
                "create_replica_methods": ["clone"],
                "clone": {
                    "command": shlex.join(["sh", str(Path(__file__).with_name("patroni-clone.sh"))]),
                    "no_leader": True,
                    "bin_dir": str(self.programs),
                    "patronictl": shlex.join(self._patronictl),
                    **({"wal_dir": str(self.wal)} if self.wal else {}),
                    **({"delete_first": "yes"} if self.plan.options.small_disks else {}),
                    "peer": next((node.name for node in self.members if node != self.node), ""),
                },
                "remove_data_directory_on_rewind_failure": True,
                "remove_data_directory_on_diverged_timelines": True,
                "parameters": slots if self.major >= "17" else {},
            },
            "watchdog": {"mode": "off"},
        }
