"""What every HTTP server of the harness needs: its certificate, its callers' tokens, and one form of error."""

import hmac
import ssl
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web

from siteswitch.config import ConfigError, Secret, Tls
from siteswitch.network.rotation import Renewed


def server_tls(tls: Tls) -> ssl.SSLContext:
    return Renewed(tls, partial(_context, tls)).for_server()


def _context(tls: Tls) -> ssl.SSLContext:
    if tls.cert_file is None:
        raise ConfigError("A node needs `tls.cert_file` and `tls.key_file`.")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(tls.cert_file, tls.key_file)
    except OSError as error:
        raise ConfigError(f"The files named in `tls` cannot be used: {error}") from error
    return context


def problem_response(status: int, detail: str, headers: dict[str, str], **fields: str) -> web.Response:
    """RFC 9457."""
    body = msgspec.json.encode({"title": HTTPStatus(status).phrase, "status": status, "detail": detail, **fields})
    headers = {"Content-Type": "application/problem+json", "Cache-Control": "no-store", **headers}
    return web.Response(status=status, body=body, headers=headers)


class Stranger(Exception):
    """The request has no valid token."""


class Tokens:
    def __init__(self, table: str, secrets: dict[str, Secret]) -> None:
        self._table = table
        self.replace(secrets)

    def replace(self, secrets: dict[str, Secret]) -> None:
        """All of them, or none if it raises."""
        revealed = {who: secret.reveal().encode() for who, secret in secrets.items()}
        for who, secret in revealed.items():
            if not secret or list(revealed.values()).count(secret) > 1:
                raise ConfigError(f"The secret of `{self._table}.{who}` is empty or shared. Give each one of its own.")
        self._secrets = revealed

    def identify(self, authorization: str) -> str:
        scheme, _, offered = authorization.partition(" ")
        if scheme.lower() != "bearer":
            raise Stranger("This needs a token. Send it as `Authorization: Bearer TOKEN`.")
        for who, secret in self._secrets.items():
            if hmac.compare_digest(secret, offered.strip().encode(errors="surrogateescape")):
                return who
        raise Stranger(f"The token is not among this server's `{self._table}`. Nothing changed.")
