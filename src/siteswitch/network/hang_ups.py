"""Whether a client still waits for its answer."""

import select


def has_closed(descriptor: int) -> bool:
    """The kernel is asked, since a process that was frozen or is busy has yet to read the end of the connection."""
    hang_ups = select.poll()
    hang_ups.register(descriptor, select.POLLRDHUP)
    return bool(hang_ups.poll(0))
