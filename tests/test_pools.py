"""The runner behind `make test`, on small suites of its own."""

import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from pools import reserving, times
from pools.__main__ import divide
from pools.membership import SHORT_LIVED

from siteswitch_lab.plan import CARRY_VARIABLE

SETTINGS = (
    "[pytest]\nmarkers = lab\naddopts = -p pools.membership -p pools.times -p pools.reserving -p pools.failures\n"
)
SETTINGS += "pythonpath = {}"
SUITE = """
import pytest
from siteswitch_lab import binaries

@pytest.fixture(scope="module")
def module_lab(): pass

def test_alone(): pass
def test_first(module_lab): pass
def test_second(module_lab): pass
def test_in_the_wrong_pool(): binaries.fetch()
"""
OPEN_BUGS = """
import pytest, time
pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)

def test_shown(): pytest.fail("The bug.")
@pytest.mark.timeout(1)
def test_hung(): time.sleep(600)
"""


@pytest.fixture
def run(tmp_path):
    """On two cores, where the pools take turns."""
    tests, cores = Path(__file__).parent, ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    (tmp_path / "pytest.ini").write_text(SETTINGS.format(tests))
    (tmp_path / "test_suite.py").write_text(SUITE)

    def run(chosen, workers=""):
        command = ["taskset", "--cpu-list", cores, sys.executable, "-m", "pools", "-k", chosen]
        environment = os.environ | {
            "PYTHONPATH": str(tests),
            "PYTEST_DEBUG_TEMPROOT": str(tmp_path),
            "WORKERS": workers,
        }
        done = subprocess.run(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True)
        return done.returncode, done.stdout

    return run


@pytest.mark.parametrize(("chosen", "code", "passed"), [("alone", 0, 1), ("first or second", 0, 2), ("nothing", 5, 0)])
def test_either_pool_may_be_empty_but_not_both(run, chosen, code, passed):
    ended, output = run(chosen)
    assert (ended, output.splitlines()[-1]) == (code, f"{passed} passed, 0 failed")


def test_a_test_that_wants_servers_in_the_wrong_pool_fails_and_is_told_why(run, tmp_path):
    code, output = run("test")
    assert (code, output.splitlines()[-1]) == (1, "3 passed, 1 failed")
    assert "needs a lab fixture or pytest.mark.lab" in output
    assert "loadavg: " in output
    recorded = times.refreshed({"gone.py": 1}, [tmp_path / "build/tests/labs.xml"])
    assert "test_suite.py" in recorded and "gone.py" not in recorded


@pytest.mark.parametrize(("chosen", "code"), [("shown", 0), ("hung", 1)])
def test_a_hang_is_no_expected_failure(run, tmp_path, chosen, code):
    (tmp_path / "test_suite.py").write_text(OPEN_BUGS)
    assert run(f"test_{chosen}")[0] == code


def test_a_release_gets_the_variables_of_the_test_that_runs_it(releases, monkeypatch):
    for carried in ("", "0"):
        monkeypatch.setenv(CARRY_VARIABLE, carried)
        assert releases("0.6.0")[CARRY_VARIABLE] == carried


def test_a_large_machine_gives_each_pool_its_own_cores_and_starts_only_the_labs_that_fit():
    labs, others = divide(list(range(32)), 120 << 30)
    assert (labs.cores, labs.workers, others.cores, others.workers) == ([*range(25)], 14, [*range(25, 32)], 7)
    assert divide(list(range(32)), 16 << 30)[0].workers == 3
    assert [(pool.cores, pool.workers) for pool in divide([0, 1], 20 << 30)] == [([0, 1], 1), ([0, 1], 2)]


def test_the_options_for_a_short_life_reach_cassandra(stores_lab):
    command = psutil.Process(stores_lab.pid("east-content-0")).cmdline()
    assert " ".join(command[:-1]).endswith(SHORT_LIVED)


TIMED = """
import os, pytest, time

@pytest.mark.lab
@pytest.mark.parametrize("number", range(4))
def test_timed(number):
    with open("record", "a", buffering=1) as record:
        print("began", file=record)
        time.sleep(0.5)
        print("ended", file=record)
"""


def test_labs_that_do_not_fit_together_take_turns_however_many_workers_there_are(run, tmp_path):
    (tmp_path / "test_suite.py").write_text(TIMED)
    assert run("timed", workers="4")[0] == 0
    assert (tmp_path / "record").read_text().split() == ["began", "ended"] * 4


def test_a_lab_starts_once_its_cores_are_free_and_one_that_is_too_large_runs_alone():
    held = [reserving.Reservation("a drill", 6, "")] * 4
    assert [reserving.fits(cores, held, 25) for cores in (1, 1.1)] == [True, False]
    assert reserving.fits(40, [], 25)


def test_the_longest_start_first(tmp_path):
    (tmp_path / "pytest.ini").write_text(SETTINGS.format(Path(__file__).parent))
    (tmp_path / "test_suite.py").write_text(SUITE)
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet"]
    listed = subprocess.check_output(command, cwd=tmp_path, text=True).splitlines()[:3]
    assert [line.partition("::")[2] for line in listed] == ["test_first", "test_second", "test_alone"]


def test_a_divisible_module_is_cut_into_even_parts_that_keep_its_order():
    tests = [(number, times.PART_SECONDS / 4) for number in range(9)]
    assert times.parts_of(tests) == [tests[:3], tests[3:6], tests[6:]]
    assert times.parts_of(tests[:4]) == [tests[:4]]
