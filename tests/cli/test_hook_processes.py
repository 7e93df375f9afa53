"""A hook that outlived its controller could take effect after the hooks that undo it."""

import signal
import subprocess
import sys

import psutil
import pytest

from siteswitch.config import Secret
from siteswitch.config.settings import Hook, Token
from siteswitch.controller import hooks
from siteswitch.protocol.operations import HookResult

CONTROLLER = """
import asyncio, os, sys
from siteswitch.controller import hooks
asyncio.run(hooks._execute(["sleep", "60"], b"", float(sys.argv[1]), os.environ))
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


async def test_a_hook_inherits_only_the_secrets_that_are_meant_for_every_program(monkeypatch):
    for name, value in {"ONCALL": "token", "ZONE": "zone", "AWS_SECRET_ACCESS_KEY": "key"}.items():
        monkeypatch.setenv(name, value)
    settings = {"oncall": Token(role="operator", secret=Secret("env:ONCALL"))}, Secret("env:AWS_SECRET_ACCESS_KEY")
    hook = Hook(when=["after"], command=["sh", "-c", "echo $ONCALL $ZONE $AWS_SECRET_ACCESS_KEY"])
    await hooks._call(settings, hook, b"", result := HookResult("dns", "after"), 60)
    assert result.detail == "exit 0: zone key"
