"""Holds a resend's answer to the one that its first try got."""

from collections.abc import Iterator

from siteswitch.guard import ConditionFailed, NotFound
from siteswitch.guard.guard import _request
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import Version, show
from siteswitch_lab.simulation.clients import Attempt, Record
from siteswitch_lab.simulation.storage import Storage


def offences(storage: Storage, record: Record) -> Iterator[str]:
    kept = [one for one in record.attempts if one.outcome == "acknowledged" and _has_lasted(storage, one.version)]
    for first in (one for one in kept if one.change.idempotent):
        told = f"#{first.change.number} was acknowledged as {show(first.version)}"
        for later in (one for one in record.attempts if one.change == first.change and one.start >= first.end):
            if later.outcome == "acknowledged" and later.version != first.version:
                yield f"{told}, and then as {show(later.version)}"
            elif later.refusal in (ConditionFailed, NotFound):
                yield f"{told}, and then refused"
        for again in _other_tombstones(storage, first):
            between = (one.change for one in kept if first.version < one.version < again)
            if any(change.key == first.change.key and not change.deleted for change in between):
                yield f"{told}, and deleted a later write too, as {show(again)}"


def _has_lasted(storage: Storage, version: Version) -> bool:
    voided = any(above < version < below for above, below in storage.voids())
    given_up = "given_up" in storage.states_of.get(version, ()) or any(
        version in write.passed_over or write.request == giving_up(version) for write in storage.committed.values()
    )
    return not (voided or given_up or version in storage.ever_lost)


def _other_tombstones(storage: Storage, delete: Attempt) -> list[Version]:
    """A recovery may apply a delete that no database has committed."""
    request = _request("delete", delete.change.key, str(delete.change.number))
    applied = (version for version, intent in storage.applied_deletes.items() if intent.request == request)
    return [version for version in applied if version > delete.version and version not in storage.ever_lost]
