"""`FLUSHDB` empties one node of a cluster, so the gateway must never believe that it has emptied one."""

import socket
import subprocess
import time

import pytest
import redis

from siteswitch.frontends.gateway import fenced_cache as cache
from siteswitch_lab.binaries import program


@pytest.mark.lab
def test_a_cluster_refuses_to_be_emptied(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as free:
        options = f"--bind 127.0.0.1 --port 0 --cluster-port {free.getsockname()[1]} --cluster-enabled yes"
    with subprocess.Popen([program("valkey-server"), *options.split(), "--unixsocket", "node"]) as server:
        try:
            while server.poll() is None and not (tmp_path / "node").exists():
                time.sleep(0.05)
            with redis.Redis(unix_socket_path="node") as node:
                node.execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
                with pytest.raises(redis.ResponseError, match="same slot"):
                    node.register_script(cache._EMPTY_ONCE)(cache._KEYS, ["an era"])
        finally:
            server.terminate()
