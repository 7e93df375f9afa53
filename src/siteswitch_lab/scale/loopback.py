"""A lab of many machines on one, where each is a loopback address. They have no delay between them, and no lags."""

import itertools
import signal
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from siteswitch_lab import credentials, inventory, lifecycle
from siteswitch_lab.plan import Plan
from siteswitch_lab.scale import layout
from siteswitch_lab.scale.power import Loopback


def inventory_of(shape: layout.Shape, hosts: Iterator[str], *, lags: bool = False) -> str:
    names = {place: list(itertools.islice(hosts, len(wanted))) for place, wanted in shape.machines().items()}
    return layout.inventory(shape, names, lags=lags)


@contextmanager
def machines(write_inventory: Callable[[Iterator[str]], str]) -> Iterator[tuple[Path, Plan]]:
    """A folder for `Loopback`, and the first host's plan. Whatever joins is stopped and removed afterwards."""
    block = lifecycle.free_block()
    previous = signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="siteswitch-") as name:
        listed = Path(name, "hosts.toml")
        listed.write_text(write_inventory("127.{}.{}.{}".format(*block, number) for number in range(2, 255)))
        credentials.generate(Path(name, "secrets"))
        hosts = list(inventory.names(listed))
        try:
            yield Path(name), inventory.read(listed, hosts[0])
        finally:
            signal.signal(signal.SIGTERM, previous)
            Loopback(Path(name)).switch("off", [host for host in hosts if Path(name, host).exists()])
