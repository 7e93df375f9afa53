"""The blocking guard, on a real lab."""

import asyncio
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest

from siteswitch.guard import (
    Condition,
    ConditionFailed,
    ConfigError,
    InvalidRequest,
    NotFound,
    Overtaken,
    Payload,
    Receipt,
    Unavailable,
    WrongSite,
    connect_sync,
)


@pytest.fixture
def guard(module_lab):
    with connect_sync(module_lab.config("east"), "east") as guard:
        yield guard


def test_the_first_call_may_be_a_read(guard):
    assert guard.get("page", "Page-1").data
    assert guard.readable()
    assert guard.writable()


def test_a_large_body_goes_in_and_comes_back_and_errors_reach_the_caller(guard):
    chunks = [bytes([number]) * 700_000 for number in range(5)]
    version = guard.put("media", "large", body=Payload.collect(chunks)).version
    assert guard.get("media", "large").body.read() == b"".join(chunks)
    with pytest.raises(ConditionFailed):
        guard.put("media", "large", condition=Condition(exists=False))
    guard.delete("media", "large", condition=Condition(one_of=(version,)))
    with pytest.raises(NotFound):
        guard.get("media", "large")


def test_content_over_its_limit_is_refused_and_changes_nothing(guard):
    version = guard.put("page", "Largest", body=Payload(bytes(32 << 20))).version
    with pytest.raises(InvalidRequest, match="at most 33554432 bytes"):
        guard.put("page", "Largest", body=Payload(bytes((32 << 20) + 1)))
    assert guard.get("page", "Largest").version == version


def test_threads_that_share_it_lose_no_increment(guard):
    def increment(number):
        while True:
            found = guard.get("page", f"Counter-{number % 8}")
            try:
                condition = Condition(one_of=(found.version,))
                return guard.put("page", f"Counter-{number % 8}", data=found.data + b"+", condition=condition)
            except (ConditionFailed, Overtaken):
                pass

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: guard.put("page", f"Counter-{number}"), range(8)))
        list(pool.map(increment, range(40)))
    assert [guard.get("page", f"Counter-{number}").data for number in range(8)] == [b"+++++"] * 8


def test_a_wrong_site_and_a_closed_guard_are_named(module_lab):
    with pytest.raises(ConfigError, match="east and west"):
        connect_sync(module_lab.config(), "north")
    with connect_sync(module_lab.config("west"), "west") as standby, pytest.raises(WrongSite) as refusal:
        standby.put("page", "Elsewhere")
    assert refusal.value.site == "east"
    with pytest.raises(Unavailable, match="closed"):
        standby.get("page", "Page-1")


@pytest.mark.parametrize("before", ["", "page", "media"])
def test_a_forked_worker_connects_by_itself_and_leaves_its_parent_connected(module_lab, before):
    program = """
        import os, sys
        from pathlib import Path
        from siteswitch.guard import Payload, connect_sync, load_config

        vars(os).pop("memfd_create", None)  # As in conda-forge's Python.
        guard = connect_sync(load_config(Path(sys.argv[1])), "east")

        def use(kind):
            body = os.urandom(1000)
            guard.put(kind, "Forked", body=Payload(body))
            return "ok" if guard.get(kind, "Forked").body.read() == body else "wrong"

        if sys.argv[2]:
            use(sys.argv[2])
        if os.fork():
            assert os.wait()[1] == 0
        print(use("page"), use("media"))
    """
    command = [sys.executable, "-c", textwrap.dedent(program), module_lab.config_path, before]
    child, parent = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    assert child == parent == "ok ok"


FORKING = """
import asyncio, contextlib, ctypes, faulthandler, os, sys, threading, time
from pathlib import Path
from siteswitch.guard import Payload, connect_sync, load_config

config = load_config(Path(sys.argv[1]))
guard = connect_sync(config, "east")

def fork():
    if not os.fork():
        faulthandler.dump_traceback_later(60, exit=True)
        guard.put("page", "Forked", body=Payload(b"hello"))
        sys.exit()
    print(os.wait()[1])

def end_slowly():
    # As OpenSSL does, it gives this thread native work for after Python has finished with it.
    libc, key, task = ctypes.CDLL(None), ctypes.c_uint(), f"/proc/self/task/{threading.get_native_id()}"
    libc.pthread_key_create(ctypes.byref(key), libc.sleep)
    libc.pthread_setspecific(key, ctypes.c_void_p(1))
    os.register_at_fork(after_in_parent=lambda: os.path.exists(task) and print("forked-beside-a-thread"))

async def on_its_thread(_):
    end_slowly()

def on_a_worker(_):
    return asyncio.to_thread(end_slowly)
"""
MOMENTS = {
    "after a guard was closed": """
        with connect_sync(config, "east") as first:
            first.put("page", "Forked", body=Payload(b"hello"))
        fork()""",
    "as a closed guard's thread ends": """
        with connect_sync(config, "east") as first:
            first.run(on_its_thread)
        fork()""",
    "as a closed guard's worker ends": """
        with connect_sync(config, "east") as first:
            first.run(on_a_worker)
        fork()""",
    "beside an open guard's worker": """
        guard.run(on_a_worker)
        fork()
        guard.run(on_a_worker)""",
    "as the thread of a guard that could not connect ends": """
        from unittest import mock
        with mock.patch("siteswitch.guard.sync.connect", lambda *_, **__: end_slowly()), contextlib.suppress(TypeError):
            guard.readable()
        fork()""",
    "during the first call": """
        importing = threading.Event()
        sys.addaudithook(lambda event, args: event == "import" and args[0] == "acsylla" and importing.set())
        threading.Thread(target=guard.readable).start()
        importing.wait()
        fork()""",
    "while the guard's thread holds a lock": """
        lock, held = threading.Lock(), threading.Event()
        async def step(_):
            with lock:
                held.set()
                time.sleep(0.5)
        os.register_at_fork(after_in_child=lambda: lock.locked() and os._exit(1))
        threading.Thread(target=guard.run, args=[step]).start()
        held.wait()
        fork()""",
}


@pytest.mark.parametrize("moment", MOMENTS)
def test_a_worker_writes_and_ends_whenever_it_was_forked(module_lab, moment):
    command = [sys.executable, "-c", FORKING + textwrap.dedent(MOMENTS[moment]), module_lab.config_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.stdout.split() == ["0"], done.stderr


BAD_ARGUMENTS = [
    *({"condition": Condition(one_of=(version,))} for version in (None, "1-1", 1 << 63, -1, 1.5)),
    {"condition": Condition(one_of=5)},
    {"condition": Condition(exists="no")},
    {"condition": Condition(below="x")},
    {"condition": {"exists": False}},
    {"data": "text"},
    {"body": b"bytes"},
    {"links": ["media"]},
    {"links": [("media", 5)]},
    {"idempotency_key": object()},
    {"name": 5},
    {"kind": ["page"]},
]


def test_a_bad_argument_is_refused_and_fails_no_other_write(guard):
    class Title(str):
        pass

    async def write_together(guard):
        bad = [guard.put(**{"kind": "page", "name": "Kept"} | arguments) for arguments in BAD_ARGUMENTS]
        bad.append(guard.delete("page", "Kept", condition=Condition(one_of=(None,))))
        good = [guard.put("page", name, data=bytearray(b"good")) for name in ("Beside", Title("Titled"), "a\0b")]
        return await asyncio.gather(*bad, *good, return_exceptions=True)

    version = guard.put("page", "Kept").version
    assert list(map(type, guard.run(write_together))) == [InvalidRequest] * (len(BAD_ARGUMENTS) + 1) + [Receipt] * 3
    assert guard.get("page", "Kept").version == version
