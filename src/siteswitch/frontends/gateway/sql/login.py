"""Passes a login through, so that the database decides who gets in and the gateway holds no application's password."""

import struct
from functools import partial

from siteswitch.adoption.connections.transactions import server_of
from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.channel import Channel, outside
from siteswitch.frontends.gateway.sql.host import Host
from siteswitch.frontends.gateway.sql.inbox import LOGGING_IN
from siteswitch.frontends.gateway.sql.transaction import Transaction
from siteswitch.frontends.gateway.sql.wire import Fatal

CANCEL_CODE = struct.pack("!hh", 1234, 5678)
_ACCEPTED, _CLEARTEXT, _MD5, _SASL, _SASL_CONTINUE, _SASL_FINAL = 0, 3, 5, 10, 11, 12
_BOUND_TO_CHANNEL = b"SCRAM-SHA-256-PLUS\0"
_BINDING_HINT = b"Give siteswitch's gateway the database's certificate, or connect with channel_binding=disable."


async def log_in(channel: Channel, host: Host) -> bytes:
    """Returns the key by which the client may cancel its queries."""
    while not (packet := channel.inbox.take_startup()):
        await channel.more()
    if packet[4:8] == CANCEL_CODE:
        await outside(partial(host.cancel, packet))
        raise ConnectionError
    backend, packet = channel.backend, _vetted(packet, host)
    await outside(host.connect)
    backend.to_server.append(packet)
    await _authenticate(channel, encrypted=host.encrypted)
    key = b""
    while (reply := await _reply(channel))[0] != wire.READY:
        key = reply[5:] if reply[0] == wire.CANCEL_KEY else key
        backend.to_client.append(reply)
    if backend.settings.get(b"in_hot_standby") != b"off":
        raise Fatal("57P03", "This site's database is changing its primary.")
    host.note_server(await server_of(Transaction(channel)))
    await outside(host.expect_read)  # The server may have been restored since the last check.
    return key


def _vetted(packet: bytes, host: Host) -> bytes:
    """It is built anew, so that the server reads exactly what was checked."""
    if packet[4:6] != b"\0\3":
        raise Fatal("0A000", "The gateway speaks only version 3 of PostgreSQL's protocol.")
    words = packet[8:].split(b"\0")
    if len(words) % 2 or words[-2:] != [b"", b""] or not all(words[:-2:2]):
        raise Fatal("08P01", "The first packet is malformed.")
    given = dict(zip(words[:-2:2], words[1:-2:2], strict=True))
    if given.pop(b"replication", b"off").lower() not in (b"off", b"false", b"no", b"0"):
        raise Fatal("0A000", "The gateway serves no replication. Connect to the database itself.")
    if (given.get(b"database") or given.get(b"user")) != host.database.encode():
        raise Fatal("3D000", "The gateway serves only the database that its configuration names in `rows`.")
    given[b"siteswitch.gateway"] = b"off" if host.drafts else b"on"  # For `capture`. It outlasts RESET ALL.
    body = packet[4:8] + b"".join(b"%b\0%b\0" % pair for pair in given.items()) + b"\0"
    return struct.pack("!i", len(body) + 4) + body


async def _authenticate(channel: Channel, *, encrypted: bool) -> None:
    backend, challenged, bound = channel.backend, False, False
    while True:
        reply = await _reply(channel, bound=bound)
        step = wire.int32_at(reply, 5)[0] if reply[0] == wire.AUTHENTICATION else None
        is_challenge = step in (_CLEARTEXT, _MD5, _SASL, _SASL_CONTINUE)
        if not (is_challenge or step is None or (challenged and step in (_ACCEPTED, _SASL_FINAL))):
            # A rule such as `trust` or `peer` would vouch for the gateway, and not for its client.
            raise Fatal("28000", "The database must ask the gateway's clients for a password. Change pg_hba.conf.")
        if step == _SASL and not encrypted:  # libpq takes that offer, without TLS, for an attack.
            reply = wire.message(wire.AUTHENTICATION, reply[5:].replace(_BOUND_TO_CHANNEL, b""))
        backend.to_client.append(reply)
        if step == _ACCEPTED:
            return
        if is_challenge:
            backend.to_server.append(answer := await channel.request(LOGGING_IN))
            challenged, bound = True, bound or (step == _SASL and answer.startswith(_BOUND_TO_CHANNEL, 5))


async def _reply(channel: Channel, *, bound: bool = False) -> bytes:
    while not channel.backend.greeting:
        await channel.more()
    if (reply := channel.backend.greeting.popleft())[0] != wire.ERROR:
        return reply
    if bound and (parts := wire.fields(reply))[b"C"] == b"28000":
        reply = wire.error_of(parts | {b"H": _BINDING_HINT})
    channel.backend.farewell = reply
    raise ConnectionError
