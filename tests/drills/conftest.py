import json
import subprocess
import sys

import pytest

from siteswitch_lab.drills.catalog import DRILLS


@pytest.fixture
def siteswitch():
    def run(*words):
        done = subprocess.run([sys.executable, "-m", "siteswitch", *words, "--json"], stdout=subprocess.PIPE)
        return done.returncode, json.loads(done.stdout)

    return run


@pytest.fixture
def judged(siteswitch, tmp_path):
    """Runs a command that ends in a verdict, and insists on a pass. A failure leaves its record and the lab's logs."""

    def run(*words):
        code, result = siteswitch(*words, "--runs", str(tmp_path))
        broken = [promise for promise in result.get("promises", []) if promise["verdict"] in ("fail", "inconclusive")]
        assert (result["verdict"], code) == ("pass", 0), (result.get("reason"), broken, result.get("record"))
        return result

    return run


def pytest_generate_tests(metafunc):
    """A test file that sets `MODULE` gets each named drill of that module. One file each lets them run side by side."""
    if "drill_name" in metafunc.fixturenames:
        names = [drill.name for drill in DRILLS if drill.script.__module__ == metafunc.module.MODULE.__name__]
        metafunc.parametrize("drill_name", names)
