"""Garage: one separate cluster in each site, with a copy of each object on up to three nodes."""

import hashlib
import sqlite3
import sys
from contextlib import closing
from pathlib import Path
from typing import Any

import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from siteswitch_lab.binaries import program
from siteswitch_lab.configs import BUCKET, REGION
from siteswitch_lab.credentials import member_tls
from siteswitch_lab.folder import remove, run, sync_disk, write_private
from siteswitch_lab.http import call, put_to_s3
from siteswitch_lab.plan import Node, Plan
from siteswitch_lab.processes import python_environment
from siteswitch_lab.servers.base import ClusterMember

# With the default of one worker, which rests two thirds of the time, blocks are freed more slowly than they come.
_FREEING = {"resync-worker-count": "4", "resync-tranquility": "0"}
# A worker also counts that queue after each block, and SQLite counts by reading the narrowest index from end to end.
_QUICK_COUNT = """
    CREATE TABLE IF NOT EXISTS tree_block_local_resync_queue (k BLOB PRIMARY KEY, v BLOB);
    CREATE INDEX IF NOT EXISTS narrow ON tree_block_local_resync_queue (k IS NULL);
"""
_RPC_TIMEOUT_MS = 1000
_DROP_UNFINISHED_UPLOADS = b"""<LifecycleConfiguration><Rule><Status>Enabled</Status>
<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>
</Rule></LifecycleConfiguration>"""


_BULK_FILES = 2000
"""Above this, writing its index and then restarting Garage is quicker than uploading."""


def cluster_of(plan: Plan, node: Node) -> int:
    return next(number for number, nodes in enumerate(plan.blob_clusters(node.place)) if node in nodes)


def loads_offline(plan: Plan, node: Node) -> bool:
    """Whether its files are written into its index. In a larger cluster, the bucket's id would pick the nodes."""
    return node.role == "blobs" and plan.options.media > _BULK_FILES and len(plan.blob_clusters(node.place)[0]) <= 3


class Garage(ClusterMember):
    loading = False
    """It then syncs nothing, and keeps its index in LMDB, which is what the loader writes."""

    @property
    def _members(self) -> list[Node]:
        return self.plan.blob_clusters(self.node.place)[cluster_of(self.plan, self.node)]

    def command(self) -> list[str]:
        metadata = self.disk / "metadata"
        if not (metadata / "node_key").exists():
            metadata.mkdir(exist_ok=True)
            key = self._key(self.node)
            write_private(metadata / "node_key", key.private_bytes_raw() + key.public_key().public_bytes_raw())
        # LMDB syncs each commit, one at a time, which a disk shared by the whole lab cannot keep up with.
        fsync = not self.loading
        engine, index = ("sqlite", "db.sqlite-wal") if self.plan.block and fsync else ("lmdb", "db.lmdb/data.mdb")
        if engine == "sqlite":
            self._convert_loaded_index()
            with closing(sqlite3.connect(metadata / "db.sqlite")) as database:
                database.executescript(_QUICK_COUNT)
        socket = f"/proc/self/cwd/{self.node.name}.socket"  # The folder's own path may be too long for a socket.
        fronted = fsync or self.plan.options.store_tls
        settings = {
            "metadata_dir": str(metadata),
            "data_dir": str((self.wal or self.disk) / "blocks"),
            "db_engine": engine,
            "metadata_fsync": fsync,
            "data_fsync": fsync,
            "replication_factor": min(3, len(self._members)),
            "rpc_bind_addr": self.node.at("peer"),
            "rpc_public_addr": self.node.at("peer"),
            "rpc_secret": self.folder.secret("blobs-peer"),
            "bootstrap_peers": self._contacts(),
            "s3_api": {"s3_region": REGION, "api_bind_addr": socket if fronted else self.node.address},
            "admin": {
                "api_bind_addr": self.node.at("admin"),
                "admin_token": self.folder.secret("blobs-admin"),
                "metrics_require_token": True,
            },
        }
        if len(self._members) > 1:
            # Otherwise the others keep waiting for a frozen node, and every request misses its deadline.
            settings |= {"rpc_timeout_msec": _RPC_TIMEOUT_MS, "rpc_ping_timeout_msec": _RPC_TIMEOUT_MS}
        garage = [program("garage"), "--config", str(self.write_settings("toml", tomli_w.dumps(settings))), "server"]
        front = [sys.executable, "-m", "siteswitch_lab.garage_front", self.node.address, socket, str(metadata / index)]
        return front + garage if fronted else garage

    @property
    def loaded_index(self) -> Path:
        """Where the loader builds one, while the node runs."""
        return self.disk / "metadata/loaded.lmdb"

    def bucket_id(self) -> bytes:
        return bytes.fromhex(self._admin("ListBuckets")[0]["id"])

    def take_loaded_index(self) -> None:
        """While the node is stopped."""
        from siteswitch_lab.loading import garage_index  # Its package imports the stores' drivers.

        live = self.disk / "metadata/db.lmdb"
        garage_index.take_in(self.loaded_index, live)
        remove(live)
        self.loaded_index.rename(live)

    def _convert_loaded_index(self) -> None:
        """A wiped node has one again, since its blank disk was copied while it was loading."""
        loaded, converted = self.disk / "metadata/db.lmdb", self.disk / "metadata/db.sqlite"
        if (loaded / "data.mdb").exists():
            for unfinished in converted.parent.glob(f"{converted.name}*"):
                unfinished.unlink()
            engines = ["-a", "lmdb", "-i", str(loaded), "-b", "sqlite", "-o", str(converted)]
            run([program("garage"), "convert-db", *engines])
            remove(loaded)
            sync_disk(converted.parent)

    def environment(self) -> dict[str, str]:
        tls = {"CERT_FILE": str(self.folder.cert_file), "KEY_FILE": str(self.folder.key_file)}
        return super().environment() | {
            **(tls if self.plan.options.store_tls else {}),
            "PYTHONPATH": python_environment()["PYTHONPATH"],
            "RUST_LOG": "warn,garage_api_common=error",
            "NO_COLOR": "1",
            "TOKIO_WORKER_THREADS": "16",
        }

    def finish(self) -> None:
        super().finish()
        self.wait("to take its workers' settings", self._set_workers)

    def _set_workers(self) -> bool:
        settings = ({"variable": variable, "value": value} for variable, value in _FREEING.items())
        return all(self._admin("SetWorkerVariable?node=self", setting)["success"] for setting in settings)

    def provision(self) -> None:
        if self.node == next(
            node for node in self._members if not self.plan.here or Garage(self.folder, node).arrives()
        ):
            self.wait("to make its bucket", self._make_bucket)
        self.wait(
            "to see its bucket", lambda: self._admin(f"GetKeyInfo?id={self.folder.secret('blobs-key')}")["buckets"]
        )

    def _make_bucket(self) -> bool:
        peers = [Garage(self.folder, node) for node in self._members if node != self.node]
        reached = self._admin("ConnectClusterNodes", self._contacts())
        if not all(answer["success"] or peer.is_late() for peer, answer in zip(peers, reached, strict=True)):
            return False
        if not self._admin("GetClusterLayout")["version"]:
            roles = [{"id": self._id(n), "zone": n.name, "capacity": 1 << 40, "tags": []} for n in self._members]
            self._admin("UpdateClusterLayout", {"roles": roles})
            self._admin("ApplyClusterLayout", {"version": 1})
        key = {"accessKeyId": self.folder.secret("blobs-key")}
        if not self._admin("ListKeys"):
            self._admin("ImportKey", key | {"secretAccessKey": self.folder.secret("blobs-secret")})
        bucket = (self._admin("ListBuckets") or [self._admin("CreateBucket", {"globalAlias": BUCKET})])[0]
        self._admin("AllowBucketKey", {**key, "bucketId": bucket["id"], "permissions": {"read": True, "write": True}})
        signer = {"region": REGION, "key": key["accessKeyId"], "secret": self.folder.secret("blobs-secret")}
        tls = member_tls(self.folder) if self.plan.options.store_tls else None
        put_to_s3(self.node.address, f"/{BUCKET}", "lifecycle=", _DROP_UNFINISHED_UPLOADS, tls, **signer)
        return True

    def _admin(self, endpoint: str, body: object = None) -> Any:
        return call(f"http://{self.node.at('admin')}/v2/{endpoint}", body, token=self.folder.secret("blobs-admin"))

    def _key(self, node: Node) -> Ed25519PrivateKey:
        """Derived from a shared secret, so that nodes know each other's identities before they first run."""
        seed = hashlib.sha256(f"{self.folder.secret('blobs-peer')} {node.name}".encode()).digest()
        return Ed25519PrivateKey.from_private_bytes(seed)

    def _id(self, node: Node) -> str:
        return self._key(node).public_key().public_bytes_raw().hex()

    def _contacts(self) -> list[str]:
        return [f"{self._id(node)}@{node.at('peer')}" for node in self._members if node != self.node]
