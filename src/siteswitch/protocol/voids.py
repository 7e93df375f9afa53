"""A void range holds the versions that a site may have used alone, unknown to the failover that followed.

It lies strictly between the fork, which both histories share, and the version that opened that failover's epoch.
"""

from collections.abc import Iterable

from siteswitch.protocol.versions import Version

Void = tuple[Version, Version]


def voids_around(voids: Iterable[Void], *versions: Version) -> list[Void]:
    """The ranges that hold all of these versions."""
    return [(above, below) for above, below in voids if all(above < version < below for version in versions)]


def is_void(voids: Iterable[Void], *versions: Version) -> bool:
    """Several versions must all lie in one range, and so belong to one history."""
    return bool(voids_around(voids, *versions))
