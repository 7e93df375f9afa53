"""Keeps a firewall from forgetting an idle connection, and ends one whose far end has gone."""

import asyncio
import socket
from collections.abc import Mapping

OPTIONS = {
    "keepalives": (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    "keepalives_idle": (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    "keepalives_interval": (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    "keepalives_count": (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3),
    "tcp_user_timeout": (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 0),
}
"""By libpq's names, with their defaults."""


def keep_alive(transport: asyncio.BaseTransport, chosen: Mapping[str, str] | None = None) -> None:
    """As in libpq, a value of 0 leaves the system's own."""
    if (link := transport.get_extra_info("socket")) and link.family != socket.AF_UNIX:
        for name, (level, option, default) in OPTIONS.items():
            if value := int((chosen or {}).get(name, default)):
                link.setsockopt(level, option, value)
