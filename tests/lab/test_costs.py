"""`bench cell` and `bench centre`, at loads that any machine can carry."""

import json
import subprocess
import sys

import pytest

pytestmark = [pytest.mark.unrepaired, pytest.mark.long]


def bench(*words):
    done = subprocess.run([sys.executable, "-m", "siteswitch", "bench", *words, "--json"], stdout=subprocess.PIPE)
    result = json.loads(done.stdout)
    assert (done.returncode, result["verdict"]) == (0, "pass"), result
    return result


def test_a_cells_cores_are_measured_under_checked_reads(tmp_path):
    result = bench("cell", "--reads=200", "--rate=20", "--steady-s=3", f"--runs={tmp_path}")
    assert result["reads_per_second"] > 0 and all(result["cores_by_role"].values())


def test_the_centres_cores_are_measured_under_writes_that_reach_the_standbys_journal():
    result = bench("centre", "--cells=2", "--seconds=3")
    assert result["writes_per_second"] > 0 and all(result["cores"]["east keeper"])
