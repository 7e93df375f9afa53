"""Which of the requests in gunicorn's queue Django begins."""

import contextlib
import socket
import time
from unittest.mock import Mock

import pytest

from siteswitch.django import clients
from siteswitch.guard import Unavailable


@pytest.fixture
def queued():
    def connect(*, given_up=False):
        theirs = stack.enter_context(socket.create_connection(server.getsockname()))
        ours = stack.enter_context(server.accept()[0])
        theirs.sendall(b"request")
        assert ours.recv(100)
        if given_up:
            theirs.close()
            assert not ours.recv(100)
        return ours, theirs

    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as stack:
        yield connect


def test_a_wait_counts_from_the_request_and_not_from_the_hang_up(queued):
    ours, theirs = queued()
    time.sleep(0.3)
    theirs.close()
    assert not ours.recv(100)
    assert 0.25 < clients.waited_s(ours) < 250


@pytest.mark.parametrize(
    ("given_up_s", "between_s", "waited_s", "sheds", "refused"),
    [
        (600, 400, 400, True, True),
        (600, 400, 200, True, False),
        (1, 400, 400, True, False),
        pytest.param(600, 0, 400, True, False, id="it drained in between"),
        pytest.param(600, 400, 400, False, False, id="it is turned off"),
    ],
)
def test_only_a_standing_queue_is_shortened(queued, monkeypatch, given_up_s, between_s, waited_s, sheds, refused):
    backlog, gone = clients.Backlog(sheds=sheds), queued(given_up=True)[0]
    between, waiting = queued()[0], queued()[0]
    monkeypatch.setattr(clients, "waited_s", {gone: given_up_s, between: between_s, waiting: waited_s}.get)
    monkeypatch.setattr(clients, "time", Mock(monotonic=iter([0, 3, 6, 7]).__next__))
    with pytest.raises(Unavailable, match="hung up"):
        backlog.admit(gone)
    backlog.admit(between)
    with pytest.raises(Unavailable, match="hung up"):
        backlog.admit(gone)
    with pytest.raises(Unavailable, match="more requests") if refused else contextlib.nullcontext():
        backlog.admit(waiting)


def test_one_client_that_gives_up_in_a_stall_gets_no_patient_one_refused(queued, monkeypatch):
    backlog, gone = clients.Backlog(), queued(given_up=True)[0]
    patient = {queued()[0]: 7.5 - n / 2 for n in range(10)}
    monkeypatch.setattr(clients, "waited_s", ({gone: 8} | patient).get)
    monkeypatch.setattr(clients, "time", Mock(monotonic=lambda: 0))  # The stall is over, and each is answered at once.
    with pytest.raises(Unavailable, match="hung up"):
        backlog.admit(gone)
    for client in patient:
        backlog.admit(client)
