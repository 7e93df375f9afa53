"""What the lab is doing, on standard error."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rich.console import Console

console = Console(stderr=True, markup=False, highlight=False)


@contextmanager
def step(title: str) -> Iterator[None]:
    started = time.monotonic()
    with console.status(title):
        yield
    console.print(f"{title}: {time.monotonic() - started:.1f} s")


@contextmanager
def timed(path: Path, name: str) -> Iterator[None]:
    """Add a line to that file with how long the block took. The machine's meter hands it to the benchmark."""
    started = time.monotonic()
    yield
    with path.open("a") as file:
        file.write(json.dumps([name, round(time.monotonic() - started, 1)]) + "\n")
