"""A write's basis is the newest version of its key that its author saw.

For a client's write, that is the version of its first try. For one of the harness's own, it is the head that the
harness inspected. A replay inherits the basis of the write that it copies, so a new version never raises it.

A write takes effect only if every write of its key above its basis that may have been acknowledged is the same write,
or one that its author has waived by name. The database enforces that: see `crosses` in sql/commits.sql.
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property

from siteswitch.protocol.journal import UNCONFIRMED, Intent, Loss, State
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.requests import choosing, giving_up
from siteswitch.protocol.versions import Version


def intent_of(revision: Revision) -> Intent:
    r = revision
    return Intent(r.key, r.version, r.deleted, r.body, r.request, origin=r.origin, basis=r.basis)


def tombstone_of(delete: Intent) -> Revision:
    """The revision that the delete's own commit makes. Only a give-up's has data, which tells it from a user's."""
    key, version, basis, request = delete.key, delete.version, delete.expected, delete.request
    data = request if request and request == giving_up(basis) else b""
    return Revision(key, version, True, data, conditional=bool(basis), request=request, basis=basis)


def basis_of_delete(delete: Intent, state: State) -> Version:
    """Releases up to 0.5.0 recorded none. Such a delete may have known of every loss before the last emergency."""
    if delete.basis or not delete.expected:
        return delete.basis or delete.version
    emergencies = [*state.failovers, *(site.rolled_back for site in state.sites.values())]
    return max([delete.expected, *(version for version in emergencies if version < delete.version)])


def follows_puts(write: Intent) -> bool:
    """A conditional delete enters the journal only after the outcomes of its key's earlier puts.

    A recovery applies a delete unless a commit proves it refused. So whatever part of the journal has the delete must
    also have that proof, since a site that goes on alone may lack all that follows.
    """
    return write.deleted and bool(write.expected) and not write.part


def rules_out(committed: Intent, delete: Intent) -> bool:
    """Whether this commit proves that the database refused the delete, whose basis has been filled in."""
    if committed.key != delete.key or committed.origin == UNCONFIRMED or committed.version >= delete.version:
        return False
    return committed.version > delete.basis or bool(delete.request and committed.request == delete.request)


class Lineage:
    """What each lost write of one key stands on, and which write it repeats."""

    def __init__(self, losses: Iterable[Loss], stranded: Mapping[Version, Revision], head: Head | None) -> None:
        self._intents = {version: intent_of(revision) for version, revision in stranded.items()}
        for intent in (loss.intent for loss in losses):
            if intent.request or intent.version not in stranded or not stranded[intent.version].request:
                self._intents[intent.version] = intent
        self._stranded, self._head = stranded, head

    def intent(self, version: Version) -> Intent | None:
        return self._intents.get(version)

    def basis(self, version: Version) -> Version:
        """Only the database can tell that a client's write is a resend, so the revision's basis comes first."""
        revision, intent = self._stranded.get(version), self._intents.get(version)
        if recorded := (revision and revision.basis) or (intent and intent.basis):
            return recorded
        # Releases up to 0.5.0 recorded none. A copy gets that of its source, which is never too high.
        source = self.source(version)
        return self.basis(source) if source else self.gave_up(version) or version

    def first_version(self, version: Version) -> Version:
        """The same for a write and all its replays."""
        return self._intents[version].first_version if version in self._intents else version

    def source(self, version: Version) -> Version:
        """The stranded write that this one replays, or keeps on an operator's word. 0 for any other write."""
        if not (intent := self._intents.get(version)):
            return 0
        source = intent.first_version if intent.first_version < version else self._chosen.get(intent.request, 0)
        return source if source < version else 0

    def first_written(self, version: Version) -> Version:
        """Where its contents stand in the key's history. A delete above that has deleted them."""
        source = self.source(version)
        return min(self.basis(version), self.first_written(source) if source else version)

    def chain(self, version: Version) -> Iterator[Version]:
        """This write, its basis if that is lost too, and so on down. To replay it repeats the effect of them all."""
        yield version
        while (basis := self.basis(version)) < version and basis in self._intents:
            yield (version := basis)

    def gave_up(self, version: Version) -> Version:
        """The head whose missing body made this write roll the key back. 0 for any other write."""
        return self._given_up.get(self._intents[version].request, 0) if version in self._intents else 0

    @cached_property
    def _chosen(self) -> dict[bytes | None, Version]:
        return {choosing(version): version for version in self._intents}

    @cached_property
    def _given_up(self) -> dict[bytes | None, Version]:
        heads = {*self._intents, *(i.basis for i in self._intents.values()), self._head.version if self._head else 0}
        return {giving_up(version): version for version in heads - {0}}
