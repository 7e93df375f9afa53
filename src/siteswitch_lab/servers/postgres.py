"""PostgreSQL without Patroni: a fixed primary, and replicas that follow it."""

import os
import re
from pathlib import Path

from siteswitch_lab import processes
from siteswitch_lab.binaries import program
from siteswitch_lab.configs import DATABASE, USER
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import remove, run
from siteswitch_lab.plan import PRODUCT_ROLES, Node
from siteswitch_lab.servers.base import Server
from siteswitch_lab.waiting import wait_for

ACCESS_RULES = ["host all all all scram-sha-256", "host replication all all scram-sha-256"]
_NOBODY = 65534
_CLONE_SECONDS = 60


def unprivileged(*command: str) -> list[str]:
    """PostgreSQL refuses root. As `nobody`, it keeps the one right that it needs to reach root's private folders."""
    if os.geteuid() != 0:
        return list(command)
    ids = [f"--reuid={_NOBODY}", f"--regid={_NOBODY}", "--clear-groups", "--securebits=+no_setuid_fixup"]
    return ["setpriv", *ids, "--inh-caps=+dac_override", "--ambient-caps=+dac_override", *command]


def slot_of(node: Node) -> str:
    """Patroni names a member's slot the same way."""
    return node.name.replace("-", "_")


def login(node: Node) -> list[str]:
    return [f"--host={node.host}", f"--port={node.port()}", f"--username={USER}"]


class Database(Server):
    """What PostgreSQL needs with or without Patroni."""

    @property
    def members(self) -> list[Node]:
        return self.plan.shard(self.node.place, self.plan.shard_of(self.node))

    def parameters(self) -> dict[str, str | int]:
        clients = sum(node.role in PRODUCT_ROLES and node.role != "keeper" for node in self.plan.nodes)
        return {
            "max_connections": 100 + 10 * clients,
            "shared_buffers": "256MB",
            "dynamic_shared_memory_type": "mmap",  # On the node's disk, so a kill leaves nothing in /dev/shm.
            "unix_socket_directories": "",
            "wal_level": "logical",
            "max_wal_senders": 32,
            "max_replication_slots": 32,
            "max_active_replication_origins": 32,
            "max_logical_replication_workers": 16,
            "max_worker_processes": 32,
            "max_wal_size": "1GB",
            "wal_keep_size": "128MB",
            "max_slot_wal_keep_size": "4GB",
            "wal_retrieve_retry_interval": "500ms",
            "hot_standby_feedback": "on",
            "timezone": "GMT",  # The one zone that needs no files, whose path is fixed when the servers are fetched.
            "log_timezone": "GMT",
            "log_min_error_statement": "panic",  # A failed CREATE SUBSCRIPTION holds a password.
        }

    def roots(self) -> list[int]:
        """Patroni detaches the server that it starts."""
        return super().roots() + processes.started_as([program("postgres"), "-D", str(self.disk)])

    def release(self) -> None:
        """A killed server leaves a System V segment, of which a machine has only a few thousand."""
        lock_file = self.disk / "postmaster.pid"
        segment = re.search(r"^ *\d+ +(\d+)$", lock_file.read_text(), re.MULTILINE) if lock_file.exists() else None
        if segment and re.search(rf"^ *-?\d+ +{segment[1]} ", Path("/proc/sysvipc/shm").read_text(), re.MULTILINE):
            run(["ipcrm", "--shmem-id", segment[1]])

    def prepare_disk(self) -> None:
        """The last server's process id may be a zombie's or a stranger's by now, and would stop the next."""
        if not self.roots():
            (self.disk / "postmaster.pid").unlink(missing_ok=True)


class Postgres(Database):
    def prepare(self) -> list[str]:
        primary = self.members[0]
        settings = self.parameters() | {
            "listen_addresses": self.node.host,
            "port": self.node.port(),
            "hba_file": str(self.write_settings("hba", "\n".join(ACCESS_RULES))),
        }
        if self.node != primary:
            settings["primary_conninfo"] = f"host={primary.host} port={primary.port()} user={USER}"
            settings["primary_slot_name"] = slot_of(self.node)
        if self.is_empty():
            draft = self.disk.with_name(f"{self.disk.name}.draft")
            remove(draft)
            if self.node == primary:
                self._create(draft)
            else:
                self._clone(primary, draft)
            draft.replace(self.disk)
        self.prepare_disk()
        options = [f"--{name}={value}" for name, value in settings.items()]
        return unprivileged(program("postgres"), "-D", str(self.disk), *options)

    def environment(self) -> dict[str, str]:
        return super().environment() | {"PGPASSWORD": self.folder.secret("rows"), "PGCONNECT_TIMEOUT": "5"}

    def followers(self) -> list[Node]:
        return [node for node in self.members[1:] if node in self.plan.local] if self.node == self.members[0] else []

    def finish(self) -> None:
        probe = [program("pg_isready"), *login(self.node), f"--dbname={DATABASE}"]
        self.wait("to accept connections", lambda: run(probe), (LabError,))

    def _tool(self, name: str, *arguments: str, feed: str = "") -> str:
        return run(unprivileged(program(name), *arguments), feed=feed, environment=self.environment())

    def _create(self, draft: Path) -> None:
        account = [f"--username={USER}", f"--pwfile={self.folder.secrets / 'rows'}", "--auth=scram-sha-256"]
        self._tool("initdb", "--encoding=UTF8", "--locale=C", "--set=timezone=GMT", *account, str(draft))
        slots = [f"SELECT pg_create_physical_replication_slot('{slot_of(node)}')\n" for node in self.members[1:]]
        script = "".join([f"CREATE DATABASE {DATABASE}\n", *slots])
        self._tool("postgres", "--single", "-D", str(draft), "--exit_on_error=on", "postgres", feed=script)

    def _clone(self, primary: Node, draft: Path) -> None:
        def copy() -> bool:
            self._tool(
                "pg_basebackup", *login(primary), f"--slot={slot_of(self.node)}", "--checkpoint=fast", "-D", str(draft)
            )
            return True

        wait_for(self.folder, f"{primary.name}, to copy it", copy, retry=(LabError,), seconds=_CLONE_SECONDS)
        (draft / "standby.signal").touch()
