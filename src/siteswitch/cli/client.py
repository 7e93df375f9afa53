"""Chooses among the controllers, any of which may be dead or frozen.

A request goes only down a connection whose TLS handshake has finished. A frozen controller cannot finish one, so it
costs a moment's wait, and is never left holding an order to carry out when it wakes.
"""

import json
import ssl
import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from http.client import HTTPException
from queue import Empty, SimpleQueue
from threading import Event, Thread
from threading import enumerate as threads
from typing import TypeVar

from siteswitch.cli.connection import Connection, target
from siteswitch.cli.outcome import Failure, Json
from siteswitch.config import Config, ConfigError
from siteswitch.runtime.faults import in_plain_words

_HEDGE_S = 0.3
"""How long a controller's handshake has to itself before the next controller is tried as well."""
_STATUS_S = 8
_STATUS_GRACE_S = 0.15
_OTHER_SITE_GRACE_S = 2
_LOST = (OSError, HTTPException, UnicodeError)  # The last is how `socket` refuses a name such as `a..b`.
_THREAD = "asking a controller"

_T = TypeVar("_T")


class NoContact(Failure):
    def __init__(self, seen: str) -> None:
        super().__init__("unknown", f"No controller could answer ({seen}).")


@dataclass(frozen=True)
class Controller:
    name: str
    site: str
    address: str


class Controllers:
    def __init__(self, config: Config, sites: list[str], token: str | None) -> None:
        self._order = [
            Controller(name, site, node.http)
            for site in sites
            for name, node in config.places[site].controllers.items()
            if node.http
        ]
        if not self._order:
            raise ConfigError(f"No controller of {' or '.join(sites)} has an `http` address.")
        try:
            self._tls = ssl.create_default_context(cafile=config.tls.ca_file)
        except OSError as error:
            raise ConfigError(f"`tls.ca_file` ({config.tls.ca_file}) cannot be used: {error}") from error
        self._places = min(len(config.places), 2 + (len(config.places) > len(config.sites)))  # Those with seats.
        self._token = token
        self.orders_sent = 0
        """How many copies of the present order may have reached a controller."""

    def prefer(self, site: str) -> None:
        self._order.sort(key=lambda controller: controller.site != site)

    def prefer_among(self, names: Collection[str]) -> bool:
        """Whether that puts another controller first."""
        first = self._order[0]
        self._order.sort(key=lambda controller: controller.name not in names)
        return self._order[0] != first

    def status(self, *, brief: bool = False) -> Json:
        """Ask all at once and trust the best informed. Later requests go first to the writer's site."""

        def ask(controller: Controller, _: Event) -> Json:
            headers = {"Prefer": "return=minimal"} if brief else None
            return self._connect(controller).ask("/api/status", _STATUS_S, headers=headers)

        def rank(status: Json) -> tuple[int, int, bool]:
            return status["epoch"] or 0, len(status["places_answering"]), status["seen_from"] == status["writer"]

        answers, _ = self._ask_all(ask)
        statuses: dict[Controller, Json] = {}
        troubles = dict.fromkeys(self._order, Exception("no answer in time"))
        deadline = time.monotonic() + _STATUS_S
        for _ in self._order:
            try:
                controller, answer = answers.get(timeout=max(0, deadline - time.monotonic()))
            except Empty:
                break
            if isinstance(answer, Exception):
                troubles[controller] = answer
                continue
            statuses[controller] = answer
            _, places, from_writer = rank(answer)
            majority = places * 2 > self._places
            if majority and from_writer and len({status["seen_from"] for status in statuses.values()}) > 1:
                break
            # A site that has just been cut off does not know it yet, and the other may have failed over already.
            alone = majority and any(site["state"] == "unreachable" for site in answer["sites"].values())
            deadline = min(deadline, time.monotonic() + (_STATUS_GRACE_S if alone else _OTHER_SITE_GRACE_S))
        if not statuses:
            raise next((error for error in troubles.values() if isinstance(error, Failure)), _no_contact(troubles))
        best = max(statuses.values(), key=rank)
        home = best["writer"] if best["writer"] in best["places_answering"] else best["seen_from"]
        self._order.sort(key=lambda controller: (controller.site != home, controller not in statuses))
        return best

    def get(self, path: str, timeout_s: float = 30, **query: object) -> Json:
        return self._first(lambda connection: connection.ask(target(path, query), timeout_s))

    def post(self, path: str, id_: str, order: Json, timeout_s: float) -> Json:
        def send(connection: Connection) -> Json:
            self.orders_sent += 1
            headers = {"Idempotency-Key": id_, "Prefer": "respond-async", "Content-Type": "application/json"}
            headers["Siteswitch-Attempt"] = str(self.orders_sent)
            return connection.ask(path, timeout_s, json.dumps(order), headers)

        return self._first(send)

    def download(self, path: str, **query: object) -> Iterator[bytes]:
        response = self._first(lambda connection: connection.send(target(path, query), 120))
        try:
            while chunk := response.read(1 << 16):
                yield chunk
        except _LOST as error:
            reason = "Contact was lost part-way, so the output is incomplete. Run it again."
            raise Failure("unknown", reason) from error

    def _first(self, exchange: Callable[[Connection], _T]) -> _T:
        """Try the controllers, one request at a time, until one answers. It is asked first from then on."""

        def connect(controller: Controller, settled: Event) -> Connection:
            if settled.wait(_HEDGE_S * waiting.index(controller)):
                raise ConnectionAbortedError
            return self._connect(controller)

        waiting = list(self._order)
        connections, settled = self._ask_all(connect)
        troubles: dict[Controller, Exception] = {}
        try:
            for _ in waiting:
                controller, connection = connections.get()
                try:
                    if isinstance(connection, Exception):
                        raise connection
                    result = exchange(connection)
                except _LOST as error:
                    troubles[controller] = error
                    continue
                self._order.sort(key=lambda other: (other != controller, other in troubles))
                return result
        finally:
            settled.set()
        raise _no_contact(troubles)

    def _ask_all(
        self, ask: Callable[[Controller, Event], _T]
    ) -> tuple[SimpleQueue[tuple[Controller, _T | Exception]], Event]:
        answers: SimpleQueue[tuple[Controller, _T | Exception]] = SimpleQueue()
        settled = Event()

        def run(controller: Controller) -> None:
            try:
                answers.put((controller, ask(controller, settled)))
            except Exception as error:
                answers.put((controller, error))

        # Daemon threads, because the command must not wait at its exit for a controller that is frozen.
        for controller in self._order:
            Thread(target=run, args=[controller], name=_THREAD, daemon=True).start()
        return answers, settled

    def _connect(self, controller: Controller) -> Connection:
        return Connection(controller.address, self._tls, self._token)


def still_asking() -> bool:
    return any(thread.name == _THREAD for thread in threads())


def _no_contact(troubles: dict[Controller, Exception]) -> NoContact:
    return NoContact(
        "; ".join(f"{each.name} at {each.address}: {in_plain_words(error)}" for each, error in troubles.items())
    )
