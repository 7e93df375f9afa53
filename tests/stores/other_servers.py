"""Servers that the lab does not use, to show that the adapters are not tied to those that it does."""

import json
import os
import random
import secrets
import socket
import subprocess
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from obstore.exceptions import GenericError
from obstore.store import S3Store

from siteswitch.config import BlobsConfig, CacheConfig, Secret
from siteswitch_lab import http
from siteswitch_lab.binaries import fetch_other


def own_host():
    """Below the labs' addresses."""
    return ".".join(map(str, (127, *(random.SystemRandom().randrange(2, limit) for limit in (16, 255, 255)))))


@contextmanager
def _running(command, folder, ready):
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    with (folder / "log").open("wb") as log:
        process = subprocess.Popen(command, cwd=folder, env=environment, stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + 180
        while True:
            try:
                ready()
                break
            except (OSError, GenericError):
                assert process.poll() is None and time.monotonic() < deadline, (folder / "log").read_text()[-3000:]
                time.sleep(0.1)
        yield
    finally:
        process.kill()
        process.wait()


@contextmanager
def redis(folder, *options, version="8.8", in_place_of=None):
    host, password = own_host(), secrets.token_hex(16)
    if in_place_of:
        host, password = in_place_of.nodes[0].split(":")[0], in_place_of.password.reveal()
    command = [fetch_other(f"redis-server={version}") / "redis-server", "--bind", host, "--port", "15000", "--save", ""]
    command += ["--requirepass", password, "--maxmemory-policy", "volatile-lru", *options]
    with _running(command, folder, lambda: socket.create_connection((host, 15000)).close()):
        yield CacheConfig([f"{host}:15000"], Secret(password))


def _sockets(port):
    """SeaweedFS's parts reach each other through files in /tmp that are named by port alone, whatever their host."""
    return list(Path("/tmp").glob(f"seaweedfs-*-grpc-{(port + 10_000) // 10}?.sock"))


@contextmanager
def seaweedfs(folder, *, anonymous=False):
    """Two keys for one bucket: one that may do anything, and one that may only read."""
    host, secret = own_host(), secrets.token_hex(16)
    port = random.SystemRandom().choice([port for port in range(2000, 9000, 10) if not _sockets(port)])
    identities = [
        {"name": key, "credentials": [{"accessKey": key, "secretKey": secret}], "actions": actions}
        for key, actions in {"writer": ["Admin"], "reader": ["Read", "List"]}.items()
    ]
    identities += [{"name": "anonymous", "actions": ["Read"]}] if anonymous else []
    (folder / "s3.json").write_text(json.dumps({"identities": identities}))
    command = [fetch_other("seaweedfs=4.18") / "weed", "server", "-dir=.", f"-ip={host}", "-master.telemetry=false"]
    command += [f"-{part}.port={port + number}" for number, part in enumerate(("master", "volume", "filer", "s3"))]
    command += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]
    command += ["-filer.localSocket=filer.sock", "-volume.max=100", "-master.volumeSizeLimitMB=100"]

    def ready():
        http.get(f"http://{host}:{port + 3}/status")
        http.get(f"http://{host}:{port}/dir/assign?collection=media")
        http.get(urllib.request.Request(f"http://{host}:{port + 2}/buckets/media/first", bytes(1 << 20), method="PUT"))
        http.get(urllib.request.Request(f"http://{host}:{port + 2}/buckets/media/first", method="DELETE"))
        # The S3 gateway hears of each of the new volumes late, and answers 500 for it until then.
        options = {"access_key_id": "writer", "secret_access_key": secret, "client_options": {"allow_http": True}}
        store = S3Store("media", endpoint=f"http://{host}:{port + 3}", region="us-east-1", **options)
        for _ in range(100):
            store.put("first", bytes(4096))
            store.get("first").bytes()
        store.delete("first")

    try:
        with _running(command, folder, ready):
            yield BlobsConfig([f"http://{host}:{port + 3}"], "media", "us-east-1", Secret("writer"), Secret(secret))
    finally:
        for left in _sockets(port):
            left.unlink()
