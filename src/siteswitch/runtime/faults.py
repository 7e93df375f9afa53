"""What other machines do to us, as opposed to bugs."""

import os


class Fault(Exception):
    """A store or another node failed, or did not answer."""


class StoreError(Fault):
    """The store did not answer, or answered with an error."""

    fix = ""
    """What an operator should do, if the adapter knows."""


class Busy(StoreError):
    """The store itself answered that it could not do this in time. So it is running."""


class Undeletable(StoreError):
    """The store took a trial's object and gave it back, but would not remove it."""


FAULTS = (Fault, TimeoutError)


def in_plain_words(error: BaseException) -> str:
    """For operators, who should not need to know Python. A timeout has no message of its own."""
    if isinstance(error, OSError) and error.errno and error.errno > 0 and type(error).__module__ == "builtins":
        return os.strerror(error.errno).lower()
    return str(error) or ("no answer came in time" if isinstance(error, TimeoutError) else "the call was broken off")


class NoRoom(StoreError):
    """The store answered, and this process could not hold the answer."""


def no_room(error: OSError) -> StoreError:
    """A large body waits in a temporary file. Nothing is known of a body that cannot."""
    return NoRoom(f"a temporary file could not be written: {in_plain_words(error)}")
