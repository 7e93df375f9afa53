"""Spells in which the lab's disk is slow to sync, as during a checkpoint or a backup."""

import os
import tempfile
import time
from pathlib import Path

from siteswitch_lab.bench.sampler import Sampler

REST_SECONDS, SPELL_SECONDS = 20, 8
BLOCK_BYTES, BLOCKS_IN_A_SYNC = 8 << 20, 32


class SlowSyncs(Sampler):
    """The stores' own syncs wait behind those of a large file."""

    def __init__(self, folder: Path) -> None:
        super().__init__(REST_SECONDS)
        self._folder, self._block = folder, os.urandom(BLOCK_BYTES)

    def sample(self) -> None:
        end = time.monotonic() + SPELL_SECONDS
        with tempfile.TemporaryFile(dir=self._folder, buffering=0) as file:
            while time.monotonic() < end:
                file.seek(0)
                file.writelines([self._block] * BLOCKS_IN_A_SYNC)
                os.fsync(file.fileno())
