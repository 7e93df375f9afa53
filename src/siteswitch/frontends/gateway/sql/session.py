"""The state machine of one connection. Its owner tells it each event, and then acts on its attributes."""

import logging
from typing import Any

from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.channel import Channel, Errand
from siteswitch.frontends.gateway.sql.host import Host
from siteswitch.frontends.gateway.sql.login import log_in
from siteswitch.frontends.gateway.sql.requests import Requests
from siteswitch.frontends.gateway.sql.wire import Fatal, ServerError
from siteswitch.guard.errors import OutcomeUnknown, Unavailable

log = logging.getLogger(__name__)


class Session:
    def __init__(self, host: Host) -> None:
        self.channel = Channel()
        self.to_client, self.to_server = self.channel.backend.to_client, self.channel.backend.to_server
        """The owner sends these, and empties them."""
        self.errand: Errand | None = None
        """The owner runs it, and then calls `resume`."""
        self.ended = False
        """The owner sends the client what is left, and closes both connections."""
        self.cancel_key: bytes | None = None
        """None until the client has logged in."""
        self._steps = self._run(host)

    def from_client(self, data: bytes) -> None:
        self.channel.inbox.buffer += data
        self._wake()

    def from_server(self, data: bytes) -> None:
        self.channel.backend.receive(data)
        self._wake()

    def lose_client(self) -> None:
        self.channel.client_gone = True
        self._wake()

    def lose_server(self) -> None:
        self.channel.server_gone = True
        self._wake()

    def stop(self) -> None:
        """End once all that the client has sent is answered."""
        self.channel.stopping = True
        self._wake()

    def resume(self, result: Any = None, error: Exception | None = None) -> None:
        try:
            self.errand = self._steps.throw(error) if error else self._steps.send(result)
        except StopIteration:
            self.errand, self.ended = None, True

    def _wake(self) -> None:
        if not (self.errand or self.ended):
            self.resume()

    async def _run(self, host: Host) -> None:
        backend = self.channel.backend
        try:
            self.cancel_key = await log_in(self.channel, host)
            await Requests(self.channel, host).serve()
        except ConnectionError:
            backend.end(backend.farewell)
        except Fatal as error:
            backend.end(error.reply)
        except Unavailable as error:
            backend.end(Fatal("57P03", str(error)).reply)
        except OutcomeUnknown as error:
            backend.end(wire.in_doubt("08007", str(error)))
        except ServerError as error:  # The gateway's own BEGIN or ROLLBACK has failed, as by a cancel.
            backend.end(wire.error_of(wire.fields(error.reply) | {b"S": b"FATAL", b"V": b"FATAL"}))
        except Exception:
            log.exception("a session failed")
            backend.end(wire.in_doubt("XX000", "The gateway failed. A commit may or may not have taken effect."))
