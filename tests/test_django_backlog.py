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


@pytest.mark.parametrize(("given_up_s", "waited_s", "refused"), [(600, 400, True), (600, 200, False), (1, 400, False)])
def test_only_a_long_wait_that_was_given_up_shortens_the_queue(queued, monkeypatch, given_up_s, waited_s, refused):
    backlog, gone, waiting = clients.Backlog(), queued(given_up=True)[0], queued()[0]
    monkeypatch.setattr(clients, "waited_s", {gone: given_up_s, waiting: waited_s}.get)
    backlog.admit(waiting)
    with pytest.raises(Unavailable, match="hung up"):
        backlog.admit(gone)
    with pytest.raises(Unavailable, match="more requests") if refused else contextlib.nullcontext():
        backlog.admit(waiting)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/django-ran-abandoned-requests.md")
def test_one_client_that_gives_up_in_a_stall_gets_no_patient_one_refused(queued, monkeypatch):
    backlog, gone = clients.Backlog(), queued(given_up=True)[0]
    patient = {queued()[0]: 7.5 - n / 2 for n in range(10)}
    monkeypatch.setattr(clients, "waited_s", ({gone: 8} | patient).get)
    monkeypatch.setattr(clients, "time", Mock(monotonic=lambda: 0))  # The stall is over, and each is answered at once.
    with pytest.raises(Unavailable, match="hung up"):
        backlog.admit(gone)
    for client in patient:
        try:
            backlog.admit(client)
        except Unavailable as error:
            if "more requests" not in str(error):
                raise
            pytest.fail(f"A client that was still there after {patient[client]} s got 503.")
