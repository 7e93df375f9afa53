"""Labs for tests. Each has its own addresses and folder, so tests may run in parallel.

`lab.run("status")` runs an operator's command with `--json --yes`, and returns its exit code and what it printed.
"""

import compileall
import functools
import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from importlib import metadata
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


RELEASES = {"0.3.0": "ed9a5ba", "0.4.0": "994e3bc", "0.5.0": "35bcc30", "0.6.0": "bb02d296", "0.6.1": "c762923b"}
RELEASES |= {"0.7.0": "759d12a5"}


@pytest.fixture(scope="session")
def releases(tmp_path_factory):
    """Gives an environment in which Python runs that release, which comes from git.

    Only the source is kept between calls. The rest is the calling test's, since its marks set variables.
    """
    source_of = functools.cache(lambda release: _source_of(release, tmp_path_factory))
    return lambda release: os.environ | {"PYTHONPATH": str(source_of(release))}


@pytest.fixture
def released(releases):
    return releases("0.3.0")


def _source_of(release, tmp_path_factory):
    command = ["git", "archive", RELEASES[release], "src"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True)
    if archive.returncode:
        pytest.skip("this copy lacks the history of the released code")
    folder = tmp_path_factory.mktemp("released")
    subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    compileall.compile_dir(folder, quiet=1)  # Each of a lab's processes would do it again if bytecode is not written.
    if release >= "0.7.0":  # Beside a later release, its number decides whose SQL functions stay.
        (described := folder / f"src/siteswitch-{release}.dist-info").mkdir()
        (described / "METADATA").write_text(f"Metadata-Version: 2.1\nName: siteswitch\nVersion: {release}\n")
        (described / "entry_points.txt").write_text(metadata.distribution("siteswitch").read_text("entry_points.txt"))
    return folder / "src"


_CARRY_BYTES, _NO_REPAIR = os.environ.get(CARRY_VARIABLE, ""), os.environ.get(NO_REPAIR)
"""Where they are set, the variables override every mark but `defaults`."""


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """A test has the product's defaults unless it is marked. A module's lab has those of its first test."""
    marks = {mark.name for mark in item.iter_markers()}
    if "defaults" in marks:
        os.environ.update({CARRY_VARIABLE: "", NO_REPAIR: "0"})
    else:
        os.environ[CARRY_VARIABLE] = _CARRY_BYTES or ("0" if "bare" in marks else "")
        os.environ[NO_REPAIR] = _NO_REPAIR or ("1" if marks & {"bare", "unrepaired"} else "0")
