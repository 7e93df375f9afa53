"""The one error that the lab raises on purpose."""


class LabError(Exception):
    """The lab cannot do what was asked. The message says why, and what to do about it."""
