"""A real HAProxy on one of the files in deploy/, with the test's own servers and name server."""

import os
import shutil
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

DEPLOY = Path(__file__).parents[2] / "deploy"


@pytest.fixture
def haproxy(tmp_path):
    """Takes a file's name and a function that edits its text, and returns the balancer's URL. It can be
    either site's copy. Its `reload` replaces the latest process, as a service manager does."""
    program = shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin") or pytest.skip("haproxy is not on PATH")

    def start(name, edit, site="east"):
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        silent = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        silent.bind(("127.0.0.1", 0))
        text = (DEPLOY / name).read_text().replace("bind :8080", f"bind fd@{listener.fileno()}")
        text = text.replace("127.0.0.1:8079", f"127.0.0.2:{listener.getsockname()[1]}")
        text = text.replace("parse-resolv-conf", f"nameserver silent 127.0.0.1:{silent.getsockname()[1]}")
        if site == "west":  # Both files list a site's own servers first, from `readers` on.
            head, mark, rest = text.partition("\nbackend readers")
            text = head + mark + "west".join(part.replace("west", "east") for part in rest.split("east"))
        name = f"{site}-{name}"
        (tmp_path / name).write_text(edit(text))
        subprocess.run([program, "-c", "-f", tmp_path / name], pass_fds=[listener.fileno()], check=True)

        def run(*options):
            running = subprocess.Popen([program, "-db", "-f", tmp_path / name, *options], pass_fds=[listener.fileno()])
            stack.enter_context(running)
            stack.callback(running.terminate)
            return running

        def reload():
            run("-sf", str(first.pid))
            first.wait(60)

        first, start.reload = run(), reload
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    with ExitStack() as stack:
        yield start
