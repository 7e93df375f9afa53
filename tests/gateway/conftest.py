"""A plain PostgreSQL server, and the gateway's sockets and sessions in front of it, with no journal behind them."""

import asyncio
import contextlib
import shutil
import socket
import subprocess

import asyncpg
import psycopg
import pytest
import trustme

from siteswitch.frontends.gateway.guarded import Guarded
from siteswitch.frontends.gateway.listener import Listener
from siteswitch.frontends.gateway.sql.channel import outside
from siteswitch.guard import Unavailable
from siteswitch.stores.base import SERVER_SQL
from siteswitch_lab.binaries import program
from siteswitch_lab.servers.postgres import unprivileged

# As on an adopted table, a commit that the gateway misses is refused. And a plain session is refused the number 13 at
# its commit, as a session of the gateway is by the `Referee`.
SETUP = """
CREATE USER app PASSWORD 'secret'; CREATE USER raw PASSWORD 'secret'; CREATE USER trusted;
GRANT ALL ON SCHEMA public TO PUBLIC;
CREATE FUNCTION finish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('siteswitch.gateway', true) IS NULL THEN
        IF EXISTS (SELECT FROM t WHERE n = 13) THEN RAISE serialization_failure; END IF;
    ELSIF current_setting('test.sealed', true) IS DISTINCT FROM 'on' THEN
        RAISE insufficient_privilege;
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION prepare_session() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    CREATE TEMP TABLE t (n int, words text);
    CREATE TEMP TABLE once (n int UNIQUE INITIALLY DEFERRED);
    CREATE CONSTRAINT TRIGGER finish AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION finish();
END $$;
CREATE FUNCTION add(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (n); RETURN n; END';
"""
RULES = "host all app all scram-sha-256\nhost all raw all password\nhost all all all trust\n"


class Server:
    def __init__(self, folder):
        self.reservation = socket.socket()  # It keeps outgoing connections off the port, and lets the server listen.
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", 0))
        self.port = self.reservation.getsockname()[1]
        self.ca, self.ca_file, self.cert_file = trustme.CA(), folder / "ca.pem", folder / "server.pem"
        self.ca.cert_pem.write_to_path(self.ca_file)
        self.ca.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(self.cert_file)
        self.cert_file.chmod(0o600)
        self.name = f"postgresql://admin@127.0.0.1:{self.port}/postgres"
        self.url = f"{self.name}?sslmode=verify-full&sslrootcert={self.ca_file}"

    async def value(self, sql, *arguments):
        connection = await asyncpg.connect(self.url)
        try:
            return await connection.fetchval(sql, *arguments)
        finally:
            await connection.close()


@pytest.fixture(scope="module")
def server_lab(tmp_path_factory):
    server = Server(folder := tmp_path_factory.mktemp("postgres"))
    options = ["--no-sync", "--username=admin", "--encoding=UTF8", "--locale=C"]
    subprocess.run(unprivileged(program("initdb"), *options, str(folder / "data")), check=True, capture_output=True)
    (folder / "data/pg_hba.conf").write_text(RULES)
    settings = {"port": server.port, "listen_addresses": "127.0.0.1", "unix_socket_directories": "", "fsync": "off"}
    settings |= {"ssl": "on", "ssl_cert_file": server.cert_file, "ssl_key_file": server.cert_file}
    with (folder / "data/postgresql.conf").open("a") as file:
        file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
    control = unprivileged(program("pg_ctl"), "--timeout=600", "-D", str(folder / "data"))
    with server.reservation:
        subprocess.run([*control, "-l", str(folder / "log"), "start"], check=True)
    try:
        with psycopg.connect(server.url) as admin:
            admin.execute(SETUP)
        yield server
    finally:
        subprocess.run([*control, "--mode=immediate", "stop"], check=True)
        shutil.rmtree(folder / "data")


class Referee:
    """Stands for the guard, whose own part is tested on a lab."""

    def __init__(self, server):
        self.server = server
        self.has_lease, self.commits = True, 0
        self.transactions = self
        self.before_commit = self.after_commit = lambda: asyncio.sleep(0)

    def may_read(self):
        return self.has_lease

    writable = readable = may_read

    def is_sure_of_its_role(self):
        return True

    async def expect_role(self):
        pass

    async def announce_numbers(self, moved):
        pass

    async def view(self):
        if not self.has_lease:
            raise Unavailable("No lease.")


class Refereed(Guarded):
    async def commit(self, transaction):
        referee = self._guard
        await transaction.fetch("SET LOCAL test.sealed = on")
        await outside(referee.before_commit)
        if await transaction.fetch("SELECT WHERE to_regclass('t') IS NOT NULL") and await transaction.fetch(
            "SELECT FROM t WHERE n = $1", 13
        ):
            raise Unavailable("Unlucky.")
        await transaction.fetch("COMMIT")
        referee.commits += 1
        await outside(referee.after_commit)


@pytest.fixture
async def open_gateway(server_lab):
    with psycopg.connect(server_lab.url) as admin:
        [server] = admin.execute(f"SELECT {SERVER_SQL}").fetchone()
    async with contextlib.AsyncExitStack() as stack:

        def open_one(tls=None, primary=server_lab):
            referee, listening = Referee(server), socket.create_server(("127.0.0.1", 0))
            referee.listener = Listener(listening, tls, lambda *ends: Refereed(referee, primary, *ends))
            referee.port = listening.getsockname()[1]
            referee.url = f"postgresql://app:secret@127.0.0.1:{referee.port}/postgres"
            stack.push_async_callback(referee.listener.close)
            return referee

        yield open_one


@pytest.fixture
async def gateway(open_gateway):
    return open_gateway()
