"""One request to one controller, and what its answer means for the command."""

import json
import socket
import ssl
from http.client import HTTPConnection, HTTPException, HTTPResponse
from urllib.parse import urlencode

from siteswitch.cli.outcome import USAGE_EXIT, Failure, Json
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.protocol.transactions import MAX_ROW_NAME_BYTES

_CONNECT_S = 4
_LONGEST_TARGET = 8000
"""A controller reads no longer request, and its refusal would pass for a fault."""


class NotFound(Failure):
    pass


class Connection:
    """Raises `OSError` or `HTTPException` where another controller may do better, and `Failure` where none would."""

    def __init__(self, address: str, tls: ssl.SSLContext, token: str | None) -> None:
        """Returns once the TLS handshake has finished."""
        self._http = HTTPConnection(address)
        plain = socket.create_connection((self._http.host, self._http.port), _CONNECT_S)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self._http.sock = tls.wrap_socket(plain, server_hostname="siteswitch")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}

    def ask(self, path: str, timeout_s: float, body: str | None = None, headers: dict[str, str] | None = None) -> Json:
        return _json(self.send(path, timeout_s, body, headers))

    def send(
        self, path: str, timeout_s: float, body: str | None = None, headers: dict[str, str] | None = None
    ) -> HTTPResponse:
        self._http.sock.settimeout(timeout_s)
        all_headers = {**self._headers, **(headers or {}), "Connection": "close"}
        self._http.request("GET" if body is None else "POST", path, body, all_headers)
        response = self._http.getresponse()
        if response.headers.get_content_type() == "application/problem+json":
            raise _trouble(response.status, _json(response)["detail"])
        if response.status not in (200, 202, 409, 504):
            raise HTTPException(f"HTTP {response.status} {response.reason}")
        return response


def _trouble(status: int, detail: str) -> Exception:
    if status >= 500:
        return HTTPException(detail)
    if status == 404:
        return NotFound("refused", detail)
    if status == 401:
        detail = "The controller accepts no such token. Nothing changed. Set SITESWITCH_TOKEN, or `token` in the file."
    return Failure("refused", detail, USAGE_EXIT if status in (400, 413) else None)


def target(path: str, query: dict[str, object]) -> str:
    whole = f"{path}?{urlencode({name: value for name, value in query.items() if value is not None})}"
    if len(whole) > _LONGEST_TARGET:
        limits = f"A key has at most {MAX_NAME_BYTES} bytes, or {MAX_ROW_NAME_BYTES:,} in an adopted table."
        raise Failure("refused", f"An argument is too long. {limits}", USAGE_EXIT)
    return whole


def _json(response: HTTPResponse) -> Json:
    try:
        answer: Json = json.load(response)
    except ValueError as error:
        raise HTTPException("its answer is not JSON") from error
    return answer
