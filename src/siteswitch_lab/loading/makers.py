"""Other processes make what is to be loaded, so that the one which stores it does little else."""

import gc
import multiprocessing
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


def makers(processes: int) -> Executor:
    return ProcessPoolExecutor(processes, multiprocessing.get_context("spawn"), gc.disable)


def ahead(pool: Executor, processes: int, work: Callable[[T], R], inputs: Iterable[T]) -> Iterator[R]:
    """Like `pool.map`, which would hold all the results in memory if the disk were the slower."""
    begun: deque[Future[R]] = deque()
    for given in inputs:
        begun.append(pool.submit(work, given))
        if len(begun) > processes:
            yield begun.popleft().result()
    yield from (future.result() for future in begun)
