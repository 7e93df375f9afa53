"""Installs of this checkout's files, as they stand, in environments of their own."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def _run(*command, **options):
    """Only what is installed can be imported, and the options of this run of pytest reach no other."""
    environment = {name: value for name, value in os.environ.items() if name not in ("PYTHONPATH", "PYTEST_ADDOPTS")}
    done = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="session")
def run():
    return _run


@pytest.fixture(scope="session")
def repository(tmp_path_factory):
    folder = tmp_path_factory.mktemp("repository")
    for name in ("src", "contracts"):
        shutil.copytree(ROOT / name, folder / name)
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(ROOT / name, folder)
    for words in (["init"], ["add", "."], ["commit", "--message=Test", "--no-gpg-sign"]):
        _run("git", "-c", "user.name=Test", "-c", "user.email=test@example.org", *words, cwd=folder)
    return folder


@pytest.fixture(scope="session")
def wheel(repository, tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    _run(sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", folder, repository)
    [built] = folder.iterdir()
    return built


@pytest.fixture
def install(tmp_path):
    """Returns the new environment's folder of programs."""

    def install(*requirements):
        _run(sys.executable, "-m", "venv", tmp_path / "venv")
        pip = [tmp_path / "venv/bin/pip", "install", "--constraint", ROOT / "constraints.txt"]
        _run(*pip, *requirements)
        return tmp_path / "venv/bin"

    yield install
    shutil.rmtree(tmp_path / "venv", ignore_errors=True)
