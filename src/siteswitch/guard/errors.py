"""How a read or a write can end, other than with success."""

from collections.abc import Iterator
from contextlib import contextmanager

from siteswitch.stores.base import StoreError


class GuardError(Exception):
    pass


class Refused(GuardError):
    """The write will never be seen, at either site."""


class InvalidRequest(Refused, ValueError):
    """The kind is not configured, or the name, the data or the list of links is out of bounds."""


class NotFound(Refused):
    """No such key, or it was deleted."""


class Unavailable(Refused):
    """This site cannot be sure of the answer, or cannot take the write, just now."""


class Missing(Unavailable):
    """The key exists, but this site lacks its body, or a key that it lists."""


class ConditionFailed(Refused):
    pass


class Overtaken(Refused):
    """The write lost a race with another to the same key. Try again."""


class WrongSite(Refused):
    """The other site takes writes, or soon will."""

    def __init__(self, site: str, url: str) -> None:
        super().__init__(f"Writes go to {site}.")
        self.site = site
        self.url = url


class OutcomeUnknown(GuardError):
    """The write may or may not take effect. Resend it with the same idempotency key to find out."""


@contextmanager
def asking_the_database() -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        if getattr(cause := error.__cause__, "sqlstate", "") == "P0001":  # One of the harness's own checks says why.
            raise Unavailable(f"This site's database cannot be used: {str(cause).splitlines()[0]}.") from error
        raise Unavailable("This site's database does not answer.") from error
