"""How commands start the link and change it. Each call returns once the change is in force."""

import os
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import msgspec

from siteswitch_lab import processes
from siteswitch_lab.errors import UsageError
from siteswitch_lab.folder import Folder, write_private
from siteswitch_lab.link import conditions, detour
from siteswitch_lab.link.conditions import Conditions
from siteswitch_lab.locks import locked
from siteswitch_lab.scale.service import ask_all
from siteswitch_lab.waiting import wait_for

NAME = "link"
Traffic = dict[str, dict[str, int]]


def start(folder: Folder) -> None:
    with locked(folder.run / "link.lock"):
        if processes.pid_of(folder, NAME) is None:
            command = [sys.executable, "-m", "siteswitch_lab.link", str(folder.path)]
            processes.launch(folder, NAME, command, processes.python_environment())
        wait_for(folder, "the link", lambda: _exchange(folder), needs=[NAME])


def stop(folder: Folder) -> None:
    processes.kill(processes.freeze(lambda: filter(None, [processes.pid_of(folder, NAME)])))
    if folder.plan.here and folder.plan.runs_a_link:
        detour.remove()


@contextmanager
def changing(folder: Folder) -> Iterator[Conditions]:
    with locked(folder.run / "link.lock"):
        _require_link(folder)
        wanted = conditions.read(folder)
        yield wanted
        write_private(conditions.path_of(folder), msgspec.json.encode(checked(wanted)))
        _exchange(folder)


@contextmanager
def holding(folder: Folder, dead: Sequence[str] = ()) -> Iterator[Conditions]:
    """For lags and stalls, which a lab of many machines may have too. A machine that is down is passed over."""
    if not folder.plan.options.lags:
        with changing(folder) as wanted:
            yield wanted
        return
    with locked(folder.run / "link.lock"):
        wanted = conditions.read(folder)
        yield wanted
        if "cache" in (*wanted.lags, *wanted.stalls):
            raise UsageError("On many machines, only rows, content and blobs can be held.")
        write_private(conditions.path_of(folder), msgspec.json.encode(checked(wanted)))
        addresses = {f"{node.host}:{detour.ORDERS_PORT}" for node in folder.plan.linked}
        ask_all(folder, addresses, msgspec.to_builtins({"conditions": wanted, "dead": dead}))


def checked(wanted: Conditions) -> Conditions:
    try:
        return msgspec.convert(msgspec.to_builtins(wanted), Conditions)
    except msgspec.ValidationError as error:
        raise UsageError(f"The link cannot be set so: {error}.") from error


def traffic(folder: Folder) -> Traffic:
    """Bytes carried so far, by `SENDER>RECEIVER` and by what they carry."""
    _require_link(folder)
    return _exchange(folder)


def forget(folder: Folder, dead: Sequence[str]) -> None:
    """What these nodes or places sent, and the link is still holding back, dies with them."""
    if processes.pid_of(folder, NAME):
        _exchange(folder, dead)


def _require_link(folder: Folder) -> None:
    if folder.plan.block is None:
        raise UsageError(
            "This lab is spread over machines, so its link is the real network, which it cannot change. "
            "With `lags = true` in the inventory, it can lag and stall the stores."
        )
    if processes.pid_of(folder, NAME) is None:
        raise UsageError(f"The lab in {folder.path} is down. Start it with `siteswitch lab up`.")


def _exchange(folder: Folder, dead: Sequence[str] = ()) -> Traffic:
    directory = os.open(folder.run, os.O_PATH)  # A socket's path may have only 107 bytes; the folder's may be longer.
    try:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as answer:
            connection.settimeout(30)
            connection.connect(f"/proc/self/fd/{directory}/{conditions.SOCKET_NAME}")
            connection.sendall(msgspec.json.encode(dead) + b"\n")
            return msgspec.json.decode(answer.read(), type=Traffic)
    finally:
        os.close(directory)
