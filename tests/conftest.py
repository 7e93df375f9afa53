"""Labs for tests. Each has its own addresses and folder, so tests may run in parallel.

`lab.run("status")` runs an operator's command with `--json --yes`, and returns its exit code and what it printed.
"""

import compileall
import functools
import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from siteswitch_lab.judge.operator import NO_REPAIR
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import CARRY_VARIABLE


@contextmanager
def _temporary_lab(tmp_path_factory, **options):
    """The disks are large, so they go afterwards. The logs stay."""
    folder = tmp_path_factory.mktemp("lab")
    try:
        with Lab.up(folder, **options) as lab:
            yield lab
    finally:
        for part in ("data", "copies"):
            shutil.rmtree(folder / part, ignore_errors=True)


@pytest.fixture(scope="session")
def stores_lab(tmp_path_factory):
    """Both sites' stores, with no schema, and the link. Shared, so undo any fault that you cause."""
    with _temporary_lab(tmp_path_factory, stores_only=True) as lab:
        yield lab


@pytest.fixture(scope="module")
def lab_options():
    """A module or a folder overrides this to give its `module_lab` other options."""
    return {}


@pytest.fixture(scope="module")
def module_lab(tmp_path_factory, lab_options):
    """A whole small lab with 100 pages and 100 files, shared by the tests of one module."""
    with _temporary_lab(tmp_path_factory, **{"pages": 100, "media": 100, "web": 2, **lab_options}) as lab:
        yield lab


@pytest.fixture
def make_lab(tmp_path_factory):
    """Takes the options of `Lab.up`. Its labs go down after the test."""
    with ExitStack() as labs:
        yield lambda **options: labs.enter_context(_temporary_lab(tmp_path_factory, **{"web": 2, **options}))


@pytest.fixture
def lab(make_lab):
    """A whole small lab, empty, for this test alone."""
    return make_lab()


RELEASES = {"0.3.0": "ed9a5ba", "0.4.0": "994e3bc", "0.5.0": "35bcc30", "0.6.0": "bb02d296"}


@pytest.fixture(scope="session")
def releases(tmp_path_factory):
    """Gives an environment in which Python runs that release, which comes from git."""
    return functools.cache(lambda release: _environment_of(RELEASES[release], tmp_path_factory))


@pytest.fixture(scope="session")
def released(releases):
    return releases("0.3.0")


def _environment_of(commit, tmp_path_factory):
    command = ["git", "archive", commit, "src"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True)
    if archive.returncode:
        pytest.skip("this copy lacks the history of the released code")
    folder = tmp_path_factory.mktemp("released")
    subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    compileall.compile_dir(folder, quiet=1)  # Each of a lab's processes would do it again if bytecode is not written.
    return os.environ | {"PYTHONPATH": str(folder / "src")}


SLOW = ("packaging", "drills", "model", "test_seeds", "test_vanished_bodies", "adoption", "lab")
WITHOUT_LABS = ("simulation", "protocol", "judge", "fuzz")
LOSS_PATH = (
    *("adoption", "api", "cli", "deletes", "drills", "readiness", "test_fleet", "test_keepers", "test_scale"),
    *("test_restored_bucket", "test_restored_database", "test_transfer", "test_upgrade", "test_whole_lab"),
    *("test_both_sites", "test_over_http"),
)
"""These need writes to trail or be lost, which carried puts would hide. The variable overrides this for every test."""
_NO_REPAIR = os.environ.setdefault(NO_REPAIR, "1")
"""A repair would hide losses too. A test that is marked `defaults` has both, wherever it is."""
_CARRY_BYTES = os.environ.get(CARRY_VARIABLE, "")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    bare = {item.path.parent.name, item.path.stem}.intersection(LOSS_PATH)
    if item.get_closest_marker("defaults"):
        os.environ.update({CARRY_VARIABLE: "", NO_REPAIR: "0"})
    else:
        os.environ.update({CARRY_VARIABLE: _CARRY_BYTES or ("0" if bare else ""), NO_REPAIR: _NO_REPAIR})


def pytest_collection_modifyitems(items):
    """The slow files and folders start first and the quick ones last, so that the workers end together."""

    def turn(item):
        names = {item.path.parent.name, item.path.stem}
        return 0 if names.intersection(SLOW) else 2 if names.intersection(WITHOUT_LABS) else 1

    items.sort(key=turn)
