"""Which puts may be acknowledged before their outcome is safe, and what a recovery owes to those.

An *early* put is a client's put whose parcel is safe, and whose condition, if it has one, holds for good. Its guard
acknowledges it as it commits, unless the database took it for the resend of a lost write. Every other answer to it, and
any retry, waits for its safe outcome.

A condition holds for good if no other write of the key was open when the put got its version, and the guard then saw it
hold. No write below that version can commit any more. The guard sends the parcel only after that look. A later
write may still commit first. So while such a put is open, its resends are *shadowed*: none is told that it has failed.

So an early put with no outcome may have been acknowledged, and has been refused to nobody. A failover or a database's
restart applies it, unless what is known proves that it was not acknowledged. model/carried.pml checks these rules.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol.journal import UNCONFIRMED, Carriage, Fate, Intent, Loss, State
from siteswitch.protocol.keys import Key, Verdict
from siteswitch.protocol.versions import Version


class Known(NamedTuple):
    """A write that is a revision or a loss."""

    version: Version
    request: bytes | None
    committed: bool
    """Otherwise it may have."""
    conditional: bool = True
    """Only a revision can show that it was not."""


class Rulings(NamedTuple):
    applied: dict[Version, Fate]
    overruled: dict[Version, Version]
    """Puts that nobody has acknowledged, each with an applied put beneath it that its condition may exclude."""


def allows_early(state: State) -> bool:
    """Only a failover that knows every safe refusal applies anything, and that takes a witness."""
    return len(state.voters) > 2 and not state.voids


def may_be_early(
    put: Intent, state: State, open_requests: Container[bytes], open_keys: Container[Key], last_loss: Version
) -> bool:
    """Of two open tries, no recovery could tell which had committed. And only a database that has been given every
    loss can tell that a put is the resend of one."""
    knows_losses = not state.untold and state.sites[state.writer].marks.get("tombstones", 0) >= last_loss
    if put.conditional and (put.key in open_keys or not knows_losses):
        return False
    return allows_early(state) and (not put.request or (knows_losses and put.request not in open_requests))


def is_early(carriage: Carriage, commit: Verdict) -> bool:
    return carriage == Carriage.EARLY and not commit.resent


def may_apply(intent: Intent, state: State) -> bool:
    """Its refusal may be in a range that has been voided."""
    unvoided = all(below < intent.version for _, below in state.voids)
    return intent.carriage == Carriage.EARLY and unvoided and not state.alone


def rule_on(absent: Iterable[Intent], at_hand: Container[Version], known: Mapping[Key, Sequence[Known]]) -> Rulings:
    """`absent` has the open writes whose rows no database has shown. The early puts among them are `at_hand` if their
    parcels are, and no other write is remembered for their requests."""
    rulings, beneath = Rulings({}, {}), dict[Key, Version]()
    for write in sorted(absent, key=lambda intent: intent.version):
        others = known.get(write.key, ())
        if write.version in at_hand and not any(_is_a_try_of(write, other) for other in others):
            # A later write with a condition may have won instead. The put then counts, but is confirmed to nobody.
            contested = any(one.version > write.version and one.committed and one.conditional for one in others)
            rulings.applied[write.version] = Fate.PRESUMED if contested else Fate.COMMITTED
            beneath[write.key] = write.version
        elif (put := beneath.get(write.key)) and not write.deleted and write.carriage != Carriage.EARLY:
            rulings.overruled[write.version] = put  # Its intent does not say whether it has a condition.
    return rulings


def loss_of_open(write: Intent, rulings: Rulings, unsure: Container[Version]) -> Loss:
    """For one that a failover does not apply. An `unsure` put may have been acknowledged, but its parcel is gone.

    The old site may have committed an overruled put instead of the early one, and can offer it only as a conflict.
    """
    if write.version in unsure:
        return Loss(replace(write, origin=UNCONFIRMED), certain=True)
    if not (put := rulings.overruled.get(write.version)):
        return Loss(write, certain=False)
    return Loss(replace(write, basis=write.basis or put - 1), certain=False)


def without_parcel(write: Intent) -> Intent:
    """For one that the journal has failed to supply. If a recovery applied it, no database may ever have had it."""
    return replace(write, origin=UNCONFIRMED) if write.carriage == Carriage.APPLIED else write


def _is_a_try_of(put: Intent, other: Known) -> bool:
    """The database would then have called the put a duplicate or a resend. Or it has been given up already."""
    same_request = put.request is not None and other.request == put.request
    return other.version == put.version or (same_request and (other.committed or other.version < put.version))
