"""A request's new file goes again if the request fails, unless somebody has found it meanwhile."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from siteswitch.django.scope import current, guard
from siteswitch.guard import (
    Condition,
    ConditionFailed,
    Guard,
    Key,
    NotFound,
    OutcomeUnknown,
    Overtaken,
    Payload,
    SyncGuard,
    Unavailable,
)
from siteswitch.protocol.versions import Version


@contextmanager
def unseen() -> Iterator[None]:
    """For a write that changes nothing which the application reads, and so does not count as its request's."""
    try:
        yield
    except OutcomeUnknown as error:
        raise Unavailable("The file could not be stored.") from error


def add(key: Key, body: Payload) -> bool:
    """False if another file has the name."""
    scope = current()
    if request := scope.request:
        scope.writing(partial(request.expect_file, key))
    try:
        receipt = scope.writing(partial(SyncGuard.put, guard(), *key, body=body, condition=Condition(exists=False)))
    except (ConditionFailed, Overtaken):
        return False
    if request and not scope.outcome.took_effect:  # Or else a committed row may name it.
        scope.outcome.files.append(partial(_take_back, key, request.name, receipt.version))
    return True


def _take_back(key: Key, request: str, version: Version) -> None:
    if guard().run(lambda opened: opened.absence.condemn(key, request, version)):
        with suppress(NotFound, ConditionFailed):  # Whatever has the name by now is somebody else's.
            SyncGuard.delete(guard(), *key, condition=Condition(one_of=(version,)))


def keep(key: Key) -> None:
    """Whoever finds a file may go on to name it in a row. So a request that has just saved it must not remove it,
    should it fail. If it is doing so already, this stores the file again, unless that is too late."""
    own = request.name if (request := current().request) else ""

    async def spare(opened: Guard) -> list[Version]:
        return [await opened.absence.spare(key, owner) for owner in await opened.absence.owners(key) - {own}]

    if any(condemned := guard().run(spare)):
        _store_again(key, condemned)


def _store_again(key: Key, condemned: list[Version]) -> None:
    """A removal that is under way is conditional on its version, and so leaves the new one."""
    with suppress(NotFound), unseen():
        while (found := guard().get(*key)).version in condemned:
            with suppress(ConditionFailed, Overtaken):
                guard().run(lambda opened: opened.absence.store_again(key, found.version, found.body))
