"""Tells a stranded row that was taken from a parcel from one that a database committed."""

from msgspec.structs import replace

from siteswitch.protocol.keys import Revision
from siteswitch.protocol.versions import NEWER_THAN_ANY


def as_salvaged(parcel: Revision) -> Revision:
    """No write has this origin."""
    return replace(parcel, origin=NEWER_THAN_ANY)


def is_salvaged(stranded: Revision) -> bool:
    return stranded.origin == NEWER_THAN_ANY
