"""The errors that the lab raises on purpose."""


class LabError(Exception):
    """The lab cannot do what was asked. The message says why, and what to do about it."""


class UsageError(LabError):
    """The request itself is wrong, and nothing was changed."""
