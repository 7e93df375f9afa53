"""A version is (epoch, sequence), packed into one integer that sorts the same way and fits a signed 64-bit column.

The sequence counts on across epochs. Data that was loaded before the first epoch has epoch 0.
"""

import re

Version = int

_SEQUENCE_BITS = 43
_SEQUENCE_MASK = (1 << _SEQUENCE_BITS) - 1
_MAX_EPOCH = (1 << 20) - 1
NEWER_THAN_ANY: Version = (1 << 63) - 1


def pack(epoch: int, sequence: int) -> Version:
    return epoch << _SEQUENCE_BITS | sequence


def epoch_of(version: Version) -> int:
    return version >> _SEQUENCE_BITS


def sequence_of(version: Version) -> int:
    return version & _SEQUENCE_MASK


def show(version: Version) -> str:
    return f"{epoch_of(version)}-{sequence_of(version)}"


def show_each(many: list[Version]) -> list[str]:
    return [f"{version >> _SEQUENCE_BITS}-{version & _SEQUENCE_MASK}" for version in many]


def parse(text: str) -> Version:
    match = re.fullmatch(r"([0-9]{1,7})-([0-9]{1,13})", text)
    if not match or int(match[1]) > _MAX_EPOCH or int(match[2]) > _SEQUENCE_MASK:
        raise ValueError(f"{text!r} is not a version; write it as EPOCH-SEQUENCE, such as 3-1042")
    return pack(int(match[1]), int(match[2]))


ORIGIN: Version = pack(1, 0)
"""Where the journal starts. A watermark below this means that the store's first copy is not finished."""
