"""Skews the wall clock of a Python process that has this folder on its path. Monotonic clocks are left alone.

The offset is in a mapped file, so a change is in force at once, in a paused process too.
On a machine that a rehearsal starves, it also makes up the kernel's count of stolen time.
"""

import ctypes
import datetime
import gc
import mmap
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

with Path(os.environ["SITESWITCH_LAB_CLOCK"]).open("rb") as _file:
    _offset_ns = memoryview(mmap.mmap(_file.fileno(), 8, prot=mmap.PROT_READ)).cast("q")
_true, _true_ns = time.clock_gettime, time.clock_gettime_ns


def _read_ns(clock: int = time.CLOCK_REALTIME) -> int:
    return _true_ns(clock) + (_offset_ns[0] if clock == time.CLOCK_REALTIME else 0)


def _read(clock: int = time.CLOCK_REALTIME) -> float:
    return _read_ns() / 1e9 if clock == time.CLOCK_REALTIME else _true(clock)


def _of_now(convert: Callable[[float], Any]) -> Callable[..., Any]:
    return lambda seconds=None: convert(_read() if seconds is None else seconds)


_skewed: dict[str, Any] = {"time": _read, "time_ns": _read_ns, "clock_gettime": _read, "clock_gettime_ns": _read_ns}
for _name in ("gmtime", "localtime", "ctime"):
    _skewed[_name] = _of_now(vars(time)[_name])
# Like a built-in function, a static one does not become a method when a class keeps it, as logging's formatter does.
for _name, _function in _skewed.items():
    setattr(time, _name, staticmethod(_function))

# The type is changed in place, because native libraries would not take a subclass for it.
[_members] = gc.get_referents(vars(datetime.datetime))
_members["now"] = classmethod(lambda kind, tz=None: kind.fromtimestamp(_read(), tz))
_members["utcnow"] = classmethod(lambda kind: kind.now(datetime.UTC).replace(tzinfo=None))
ctypes.pythonapi.PyType_Modified(ctypes.py_object(datetime.datetime))

if _stolen := float(os.environ.get("SITESWITCH_LAB_STOLEN", "0")):
    from siteswitch.runtime import clock

    clock.machine_ticks = lambda: (round(100 * _stolen * clock.now()), round(100 * clock.now()))
