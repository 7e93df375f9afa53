"""A lab's folder. Only `data/NODE` is a node's disk: logs and settings lie outside, so a wipe takes nothing else."""

import os
import shutil
import subprocess
import tempfile
from functools import cached_property
from pathlib import Path

import msgspec

from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.plan import Plan

_PARTS = ("conf", "copies", "data", "logs", "run", "secrets")


class Folder:
    def __init__(self, path: Path | str) -> None:
        self.path = Path(path).resolve()
        self.conf, self.copies, self.data, self.logs, self.run, self.secrets = (self.path / part for part in _PARTS)
        self.wal = self.path / "wal"
        """If it exists, a link to a folder on another disk, for the journal and the stores' write-ahead logs."""
        self.timings = self.logs / "timings.jsonl"
        self.plan_file = self.path / "lab.json"
        self.config = self.path / "siteswitch.toml"
        self.ca_file = self.path / "ca.pem"
        self.cert_file, self.key_file = self.secrets / "node.pem", self.secrets / "node.key"
        self.stopped = self.run / "stopped"
        """While this exists, nothing is launched. It lets `down` win over an `up` or a `start` that is under way."""
        self.ready = self.run / "ready"
        """The first `up` got to its end, so the disks are worth keeping."""

    @cached_property
    def plan(self) -> Plan:
        try:
            return msgspec.json.decode(self.plan_file.read_bytes(), type=Plan)
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"{self.path} holds no lab ({error}). Make one with `siteswitch lab up`.") from error

    def create(self, plan: Plan, wal: Path | None = None) -> None:
        """Begin an empty lab, in place of any earlier one."""
        taken = [path for path in (self.config, self.ca_file, *(self.path / part for part in _PARTS)) if path.exists()]
        if taken and not self.plan_file.exists():
            raise UsageError(f"{taken[0]} exists and is no part of a lab. Choose another folder.")
        if wal and wal.exists() and any(wal.iterdir()) and wal.resolve() != self.wal.resolve():
            raise UsageError(f"{wal} is not empty, and is no part of this lab. Choose another folder.")
        self.keep_plan(plan)
        if {path.name for path in self.path.iterdir()} <= {self.plan_file.name, "up.lock"}:
            # The folder is the lab's alone. It holds keys, and may be inside a clone.
            (self.path / ".gitignore").write_text("*\n")
        for part in _PARTS:
            remove(self.path / part)
            (self.path / part).mkdir(mode=0o700)
        if self.wal.is_symlink():
            remove(self.wal.resolve())
            self.wal.unlink()
        if wal:
            wal.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.wal.symlink_to(wal.resolve())

    def keep_plan(self, plan: Plan) -> None:
        write_private(self.plan_file, msgspec.json.encode(plan))
        self.plan = plan

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def secret(self, name: str) -> str:
        return (self.secrets / name).read_text()


def write_private(path: Path, content: str | bytes) -> Path:
    """Replace a file in one durable step. Only its owner can read it."""
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        file.write(content.encode() if isinstance(content, str) else content)
        file.flush()
        os.fsync(file.fileno())
    Path(file.name).replace(path)
    directory = os.open(path.parent, os.O_DIRECTORY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
    return path


def remove(folder: Path) -> None:
    if folder.exists():
        shutil.rmtree(folder)


def draft_of(folder: Path) -> Path:
    """Where a folder is built before it is moved into place."""
    return folder.with_name(f"{folder.name}.draft")


def copy_disk(source: Path, target: Path) -> None:
    """Replace a folder with a copy of another. It is never seen half made, and owners and holes are kept."""
    draft = draft_of(target)
    remove(draft)
    run(["cp", "--archive", "--reflink=auto", str(source), str(draft)])
    remove(target)
    draft.rename(target)


def sync_disk(folder: Path) -> None:
    run(["sync", str(folder.parent), str(folder), *map(str, folder.rglob("*"))])


def run(command: list[str], *, feed: str = "", environment: dict[str, str] | None = None) -> str:
    done = subprocess.run(command, input=feed, env=environment, capture_output=True, text=True, cwd="/")
    if done.returncode:
        raise LabError(f"`{' '.join(command)[:500]}` failed: {done.stderr.strip()[-2000:]}")
    return done.stdout
