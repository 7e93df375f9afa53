"""How far a keeper's disk had got, kept in the machine's memory.

No disk can show that it is not an old copy of itself. A bookmark outlives the process and is in no backup or snapshot
of the disk, so it tells a restart from a restore. After a reboot there is none, and only the keeper's peers can tell.
"""

import hashlib
import os
import struct
from pathlib import Path

Position = tuple[int, int, int, int]
"""The disk's lineage, the keeper's tick, its promise and the end of its chain."""
_POSITION = struct.Struct("=4Q")


class Bookmark:
    def __init__(self, journal: Path) -> None:
        self._path = Path("/dev/shm", f"siteswitch-{hashlib.sha256(bytes(journal.resolve())).hexdigest()[:32]}")
        self._file: int | None = None

    def read(self) -> Position | None:
        """Every user can make files in that folder, so only this user's own counts."""
        try:
            ours = self._path.lstat().st_uid == os.geteuid()
            return _POSITION.unpack(self._path.read_bytes()) if ours else None
        except (FileNotFoundError, struct.error):
            return None

    def write(self, position: Position) -> None:
        if self._file is None:
            self._file = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        os.pwrite(self._file, _POSITION.pack(*position), 0)

    def erase(self) -> None:
        self.close()
        self._path.unlink(missing_ok=True)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None
