"""What other machines do to us, as opposed to bugs."""


class Fault(Exception):
    """A store or another node failed, or did not answer."""


FAULTS = (Fault, TimeoutError)
