"""Certificates and tokens change under a running deployment."""

import os
import signal
import socket
import ssl
import threading
import tomllib
from datetime import UTC, datetime, timedelta

import pytest
import tomli_w
import trustme

from siteswitch_lab import configs, http

pytestmark = pytest.mark.bare


@pytest.fixture
def lab(make_lab):
    return make_lab(content=False)


def certify(lab, authority, days):
    hosts = {node.host for node in lab.nodes(role="controller")}
    leaf = authority.issue_cert("siteswitch", *hosts, not_after=datetime.now(UTC) + timedelta(days=days, hours=1))
    lab.folder.cert_file.write_bytes(leaf.cert_chain_pems[0].bytes())
    return lambda: lab.folder.key_file.write_bytes(leaf.private_key_pem.bytes())


def test_a_new_authority_fails_no_request_and_the_old_one_is_then_refused(lab, operator_of, tmp_path):
    operator, statuses, stop = operator_of(lab), [], threading.Event()

    def write():
        while not stop.is_set():
            statuses.append(operator.http("east", "/media/Rotating", "PUT", b"bytes")[0])

    old, authority = ssl.create_default_context(), trustme.CA()
    old.load_cert_chain(lab.folder.cert_file, lab.folder.key_file)
    (writing := threading.Thread(target=write)).start()
    try:
        lab.folder.ca_file.write_bytes(lab.folder.ca_file.read_bytes() + authority.cert_pem.bytes())
        write_key = certify(lab, authority, days=29)
        assert lab.run("status")[1]["writer"] == "east"  # The certificate and the key do not fit yet.
        write_key()
        operator.until(lambda: "expires in 29 days" in operator.check())
        lab.folder.ca_file.write_bytes(authority.cert_pem.bytes())
        write_key = certify(lab, authority, days=90)
        operator.until(lambda: "The earlier one stays in use" in operator.check())
        assert "expires in 29 days" in operator.check()
        write_key()
        lab.restart("west-scribe-0", "west-web-0")  # Everybody must connect to these anew, and they to everybody.
        operator.sees_all_well()
    finally:
        stop.set()
        writing.join()
    assert set(statuses) == {200, 201}
    assert lab.run("switch", "--to", "west")[0] == 0

    old.load_verify_locations(lab.folder.ca_file)
    host, port = lab.nodes("east", "keeper")[0].address.split(":")
    with old.wrap_socket(socket.create_connection((host, int(port))), server_hostname="siteswitch") as stranger:
        stranger.settimeout(10)
        with pytest.raises(OSError, match=r"(?i)unknown.ca|eof|reset|broken pipe"):
            stranger.sendall(b"x")
            if not stranger.recv(1):
                raise ConnectionResetError("reset")
    assert "Refused the peer" not in lab.log("east-keeper-0").read_text()  # That would be after a handshake.


def accepts(controller, tls, token):
    try:
        return bool(http.call(f"https://{controller.at('http')}/api/session", token=token, tls=tls))
    except OSError as error:
        assert "401" in str(error)
        return False


def test_sighup_replaces_the_tokens_unless_the_file_is_broken_and_ends_no_process(lab, operator_of):
    operator, [controller] = operator_of(lab), lab.nodes("east", "controller")
    path, tls = configs.path_of(lab.folder, controller.name), ssl.create_default_context(cafile=lab.folder.ca_file)
    pids = {node.name: lab.pid(node.name) for node in lab.nodes("east") if node.role in ("keeper", "controller", "web")}

    def reload(text):
        path.write_text(text)
        for pid in pids.values():
            os.kill(pid, signal.SIGHUP)

    table = tomllib.loads(path.read_text())
    del table["tokens"]["viewer"]
    table["tokens"]["ann"] = {"role": "viewer", "secret": "a new secret"}
    assert not accepts(controller, tls, "a new secret")
    reload(tomli_w.dumps(table))
    operator.until(lambda: accepts(controller, tls, "a new secret"))
    assert not accepts(controller, tls, lab.folder.secret("viewer"))
    assert "The file has changed" not in operator.check()
    reload("not TOML")
    operator.until(lambda: "the tokens stay as they were" in lab.log(controller.name).read_text())
    assert accepts(controller, tls, "a new secret")
    assert pids == {name: lab.pid(name) for name in pids}


def test_a_token_follows_its_file_and_check_fails_while_it_cannot(lab, operator_of, tmp_path):
    operator, [controller], secret = operator_of(lab), lab.nodes("east", "controller"), tmp_path / "ann"
    path, tls = configs.path_of(lab.folder, controller.name), ssl.create_default_context(cafile=lab.folder.ca_file)
    table = tomllib.loads(path.read_text())
    table["tokens"]["ann"] = {"role": "viewer", "secret": f"file:{secret}"}
    secret.write_text("first")
    path.write_text(tomli_w.dumps(table))
    operator.until(lambda: accepts(controller, tls, "first"))
    secret.write_text("")
    operator.until(lambda: "`tokens.ann` is empty" in operator.check())
    secret.write_text("second")
    operator.until(lambda: accepts(controller, tls, "second"))
    assert not accepts(controller, tls, "first")
