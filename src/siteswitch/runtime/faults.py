"""What other machines do to us, as opposed to bugs."""


class Fault(Exception):
    """A store or another node failed, or did not answer."""


class StoreError(Fault):
    """The store did not answer, or answered with an error."""


class Busy(StoreError):
    """The store itself answered that it could not do this in time. So it is running."""


FAULTS = (Fault, TimeoutError)
