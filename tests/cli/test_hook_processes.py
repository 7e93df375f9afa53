"""A hook that outlived its controller could take effect after the hooks that undo it."""

import signal
import subprocess
import sys

import psutil
import pytest

CONTROLLER = """
import asyncio, sys
from siteswitch.controller import hooks
asyncio.run(hooks._execute(["sleep", "60"], b"", float(sys.argv[1])))
"""


@pytest.mark.parametrize(("fate", "timeout_s"), [(signal.SIGKILL, "600"), (signal.SIGSTOP, "5")])
def test_a_hook_ends_with_its_controller_or_its_time(fate, timeout_s):
    with psutil.Popen([sys.executable, "-c", CONTROLLER, timeout_s], stdin=subprocess.DEVNULL) as controller:
        try:
            while len(children := controller.children()) < 2:
                assert controller.poll() is None
            controller.send_signal(fate)
            for _ in range(300):
                if not (running := [child for child in psutil.wait_procs(children, 0.1)[1] if is_running(child)]):
                    break
            assert not running
        finally:
            controller.kill()


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
