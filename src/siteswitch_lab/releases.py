"""A test build of the next release: this one, at the next level. It is for rehearsing a rolling upgrade."""

import re
import shutil
from pathlib import Path

import siteswitch
from siteswitch.protocol.levels import LEVEL
from siteswitch_lab.folder import Folder


def _marker(folder: Folder, node: str) -> Path:
    return folder.run / f"{node}.next"


def choose(folder: Folder, node: str, *, next_release: bool) -> None:
    """From the node's next start on."""
    if not next_release:
        return _marker(folder, node).unlink(missing_ok=True)
    if not (package := folder.path / "next" / "siteswitch").exists():
        shutil.copytree(Path(siteswitch.__file__).parent, package)
        levels = package / "protocol" / "levels.py"
        levels.write_text(re.sub(r"(?m)^LEVEL = \d+$", f"LEVEL = {LEVEL + 1}", levels.read_text()))
    return _marker(folder, node).touch()


def path_for(folder: Folder, node: str) -> list[Path]:
    return [folder.path / "next"] if _marker(folder, node).exists() else []
