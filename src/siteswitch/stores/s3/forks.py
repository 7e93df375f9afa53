"""Gives a forked process an S3 client that works.

obstore starts its threads once, and has no way to start them again. A child has none of them, so each of its calls
would hang. It therefore loads a copy of the native library, which begins afresh.
"""

import ctypes
import importlib
import importlib.util
import os
import sys
import threading
from importlib.machinery import ExtensionFileLoader
from pathlib import Path

import obstore

_NATIVE = "obstore._obstore"
_LIBRARY = Path(sys.modules[_NATIVE].__file__ or "")
_CLOSE_ON_EXEC = 1
_users: dict[str, int] = {}
_locks: dict[int, threading.Lock] = {}


def make_usable() -> None:
    """Call it before making a store. Afterwards, look each name up in `obstore` anew: its classes may be others."""
    with _locks.setdefault(pid := os.getpid(), threading.Lock()):
        if _users.setdefault("last", pid) != pid:
            _load_again()
            _users["last"] = pid


def _load_again() -> None:
    # It is never closed. The loader knows a library by its path, and would take a later copy for this one.
    # Some builds of Python, such as conda-forge's, lack `os.memfd_create`.
    if (copy := ctypes.CDLL(None, use_errno=True).memfd_create(b"obstore", _CLOSE_ON_EXEC)) < 0:
        raise OSError(ctypes.get_errno(), "no copy of the S3 library can be made")
    with open(copy, "wb", closefd=False) as file:
        file.write(_LIBRARY.read_bytes())
    for name in [name for name in list(sys.modules) if name.partition(".")[0] == "obstore"]:
        del sys.modules[name]
    spec = importlib.util.spec_from_loader(_NATIVE, loader := ExtensionFileLoader(_NATIVE, f"/proc/self/fd/{copy}"))
    assert spec
    sys.modules[_NATIVE] = native = importlib.util.module_from_spec(spec)
    loader.exec_module(native)
    vars(obstore).update(vars(importlib.import_module("obstore")))
    sys.modules["obstore"] = obstore
