"""Parts of the lab that need no store running."""

import subprocess
import sys

import pytest

from siteswitch_lab import credentials, processes
from siteswitch_lab.folder import Folder
from siteswitch_lab.plan import Options, on_one_machine


def test_a_kill_does_not_wait_for_a_stranger_that_has_taken_the_id(monkeypatch):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as victim:
        real = processes._status
        stranger = real(victim.pid)._replace(started="later")
        monkeypatch.setattr(processes, "_status", lambda pid: real(pid) or stranger)  # No test can choose an id.
        processes.kill({victim.pid})
        assert victim.poll() == -9


@pytest.mark.parametrize("stores_only", [False, True])
def test_only_addresses_that_something_serves_are_shown(tmp_path, stores_only):
    folder = Folder(tmp_path)
    folder.create(on_one_machine(Options(stores_only=stores_only), (16, 0)))
    credentials.install(folder)
    shown = subprocess.check_output([sys.executable, "-m", "siteswitch_lab", "info", "--dir", tmp_path], text=True)
    assert str(folder.config) in shown
    assert ("http://" in shown, "https://" in shown) == (not stores_only, not stores_only)
