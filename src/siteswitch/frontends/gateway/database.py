"""Reaches the server that a URL of `rows` names, as safely as the URL asks, but with none of the harness's identity."""

import asyncio
import os
import socket
import ssl
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from siteswitch.config import libpq
from siteswitch.runtime.keepalive import keep_alive
from siteswitch.runtime.names import addresses_of

ASK_FOR_TLS = struct.pack("!ihh", 8, 1234, 5679)
_CONNECTING_S = 5.0


def name_in(url: str) -> str:
    parts, options = urlsplit(url), dict(libpq.options_of(url))
    return unquote(parts.path[1:]) or options.get("dbname") or unquote(parts.username or options.get("user", ""))


async def connect(url: str, protocol: Callable[[], asyncio.Protocol]) -> asyncio.Transport:
    """The URL has one host. Raises `OSError`."""
    loop, parts, options = asyncio.get_running_loop(), urlsplit(url), dict(libpq.options_of(url))
    host = unquote(parts.hostname or "") or options.get("host", "localhost")
    mode = "disable" if host.startswith("/") else _option(options, "sslmode") or "prefer"
    async with asyncio.timeout(_CONNECTING_S):
        link = await _dial(host, parts.port or int(options.get("port", 5432)))
        try:
            secured: dict[str, Any] = {}
            if mode != "disable":
                await loop.sock_sendall(link, ASK_FOR_TLS)
                if (answer := await loop.sock_recv(link, 1)) == b"S":
                    secured = {"ssl": _tls(mode, options), "server_hostname": host}
                elif answer != b"N" or mode not in ("allow", "prefer"):
                    raise ConnectionError("the server does not offer TLS")
            transport, _ = await loop.create_connection(protocol, sock=link, **secured)
        except BaseException:
            link.close()
            raise
    keep_alive(transport, options)
    return transport


async def _dial(host: str, port: int) -> socket.socket:
    loop = asyncio.get_running_loop()
    addresses: list[tuple[int, Any]] = [(socket.AF_UNIX, f"{host}/.s.PGSQL.{port}")]
    if not host.startswith("/"):
        addresses = [(socket.AF_INET6 if ":" in ip else socket.AF_INET, (ip, port)) for ip in await addresses_of(host)]
    while True:
        family, address = addresses.pop(0)
        protocol = 0 if family == socket.AF_UNIX else socket.IPPROTO_TCP  # By this, asyncio knows to set TCP_NODELAY.
        link = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, protocol)
        try:
            await loop.sock_connect(link, address)
        except BaseException as error:
            link.close()
            if not (addresses and isinstance(error, OSError)):
                raise
        else:
            return link


def _option(options: dict[str, str], name: str) -> str:
    return options.get(name) or os.environ.get(f"PG{name.upper()}", "")


def _tls(mode: str, options: dict[str, str]) -> ssl.SSLContext:
    """It never has `sslcert`, or the harness's certificate would vouch for every client."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = mode == "verify-full"
    authority = _option(options, "sslrootcert")
    if mode.startswith("verify") or (mode == "require" and authority):
        context.load_verify_locations(authority or Path.home() / ".postgresql/root.crt")
        if revoked := _option(options, "sslcrl"):
            context.load_verify_locations(revoked)
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_CHAIN
    else:
        context.verify_mode = ssl.CERT_NONE
    if least := options.get("ssl_min_protocol_version"):
        context.minimum_version = ssl.TLSVersion[least.replace(".", "_")]
    return context
