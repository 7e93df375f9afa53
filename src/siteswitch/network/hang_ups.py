"""Whether a client still waits for its answer."""

import select
import socket
import struct

_LAST_DATA_MS = struct.Struct("52xI")
"""`tcpi_last_data_recv`, in Linux's `struct tcp_info`."""


def has_closed(descriptor: int) -> bool:
    """The kernel is asked, since a process that was frozen or is busy has yet to read the end of the connection."""
    hang_ups = select.poll()
    hang_ups.register(descriptor, select.POLLRDHUP)
    return bool(hang_ups.poll(0))


def waited_s(client: socket.socket) -> float:
    """Since the last of its data came, whether or not this process was running then."""
    if client.family == socket.AF_UNIX:
        return 0
    [milliseconds] = _LAST_DATA_MS.unpack(client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size))
    return float(milliseconds) / 1000
