"""One archive of all that a machine needs besides the source tree and the system that this one has."""

import re
import shutil
import sys
from pathlib import Path

from siteswitch_lab import binaries
from siteswitch_lab.errors import UsageError
from siteswitch_lab.folder import run

_FOR_DEVELOPERS = ("bin/ruff", "bin/uv", "lib/*/site-packages/playwright", "lib/*/site-packages/mypy", "lib/*/rattler")
_UNUSED_BY_NODES = ("bin/rclone", "include", "opt/maven", "share/doc", "lib/jvm/jmods", "lib/jvm/lib/src.zip")


def pack(archive: Path) -> None:
    """Neither the servers nor a virtual environment can be moved, so each file keeps its absolute path."""
    if sys.prefix == sys.base_prefix:
        raise UsageError("Only a virtual environment can be packed, and this Python runs in none.")
    if not (nft := shutil.which("nft")):
        raise UsageError("The machines need `nft` to lag their stores, and this one has none to pack.")
    servers = binaries.fetch()
    libraries = [Path(path) for path in re.findall(r"=> (/\S+)", run(["ldd", nft]))]
    files = {
        str(path) for file in (Path(nft), *libraries) for path in (file.parent.resolve() / file.name, file.resolve())
    }
    left_out = [f"{sys.prefix}/{part}" for part in _FOR_DEVELOPERS] + [f"{servers}/{part}" for part in _UNUSED_BY_NODES]
    if not Path(sys.base_prefix).is_relative_to("/usr"):  # This Python is not the system's.
        files.add(sys.base_prefix)
    archive.parent.mkdir(parents=True, exist_ok=True)
    tar = ["tar", "--create", "--use-compress-program=zstd -9 -T3", f"--file={archive.absolute()}"]
    run([*tar, *(f"--exclude={path}" for path in left_out), sys.prefix, str(servers), *sorted(files)])
