"""Tells a file from a copy of it. A snapshot of the whole disk, or bytes written over the file itself, do not show."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=I76xqI164x")
"""The mask of what is filled in, and the seconds and nanoseconds of the file's birth."""


def identity(path: Path) -> str:
    """The time of its birth, which no copying program can set. A freed inode's number soon goes to another file, so
    that stands in only where the file system keeps no such time. Empty if there is no file."""
    buffer, statx = ctypes.create_string_buffer(_STATX.size), getattr(ctypes.CDLL(None), "statx", None)
    if statx and statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer) == 0:
        mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
        if mask & _STATX_BTIME:
            return f"born {seconds}.{nanoseconds:09}"
    return f"inode {path.stat().st_ino}" if path.exists() else ""
