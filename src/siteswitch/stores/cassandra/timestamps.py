"""Logical write timestamps, which order the writes to one body whatever any clock says.

a plain put    1, so that it loses to everything else, however late it arrives
a removal      the next power of two above what is stored, and at least 1024
a replacement  one above what is stored, or above the removal that it finds in its way
"""

PLAIN = 1


def removal_above(timestamp: int) -> int:
    return max(1 << 10, 1 << timestamp.bit_length())
