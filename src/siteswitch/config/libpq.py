"""What becomes of each option of a PostgreSQL URL. The harness's driver is asyncpg, which lacks some of libpq's.

An option is obeyed, or is dropped if nothing depends on it. Any other is refused, so none that asks for security is
ever ignored.
"""

import re
from urllib.parse import parse_qsl, unquote

_ANY = ".*"
_FOR_THE_DRIVER = dict.fromkeys(
    (
        *("host", "port", "dbname", "user", "passfile", "service", "target_session_attrs", "krbsrvname", "gsslib"),
        *("sslcert", "sslkey", "sslcrl", "sslnegotiation", "ssl_min_protocol_version", "ssl_max_protocol_version"),
        *("options", "application_name"),
    ),
    _ANY,
) | {"sslmode": "disable|allow|prefer|require|verify-ca|verify-full", "sslrootcert": r"(?!system\Z).*"}
_FOR_THE_SOCKET = {
    "keepalives": "[01]",
    "keepalives_idle": "[0-2]?[0-9]{1,4}",
    "keepalives_interval": "[0-2]?[0-9]{1,4}",
    "keepalives_count": "[0-9]{1,2}",
    "tcp_user_timeout": "[0-9]{1,9}",
}
_DROPPED = {
    "connect_timeout": _ANY,
    "fallback_application_name": _ANY,
    "load_balance_hosts": _ANY,
    "client_encoding": _ANY,
    "sslcompression": _ANY,
    "max_protocol_version": _ANY,
    "min_protocol_version": r"3\.0",
    "gssencmode": "disable|prefer",
    "channel_binding": "disable|prefer",
    "sslcertmode": "allow",
    "sslsni": "1",
    "gssdelegation": "0",
    "requiressl": "0",
}
_ALLOWED = _FOR_THE_DRIVER | _FOR_THE_SOCKET | _DROPPED
"""The values of each, as a pattern."""


def options_of(url: str) -> list[tuple[str, str]]:
    return parse_qsl(url.partition("?")[2])


def around_hosts(url: str) -> tuple[str, str, str]:
    """What precedes its list of hosts, that list, and the rest. `urlsplit` refuses a list that has an IPv6 address."""
    [parts] = re.findall(r"(?s)\A(\w+://(?:[^/?]*@)?|)([^/?]*)(.*)", url)
    return parts[0], parts[1], parts[2]


def unsupported(url: str) -> list[str]:
    return [name for name, value in options_of(url) if not (name in _ALLOWED and re.fullmatch(_ALLOWED[name], value))]


def for_the_driver(url: str) -> str:
    """It would send any other option to the server, which would refuse the connection."""
    base, _, query = url.partition("?")
    kept = (option for option in query.split("&") if unquote(option.partition("=")[0]) in _FOR_THE_DRIVER)
    return f"{base}?{'&'.join(kept)}"
