"""What each way of learning whether a statement wrote costs a one-row read. Give it the URL of a scratch database."""

import statistics
import sys
import time

import psycopg

from siteswitch.adoption.connections.locks import must_end
from siteswitch.adoption.connections.transactions import blocking

READ, PROBE = "SELECT * FROM costs WHERE id = 7", "SELECT pg_current_xact_id_if_assigned() IS NOT NULL"


def bare(connection):
    connection.execute(READ)


def in_a_block(connection):
    for sql in ("BEGIN", READ, PROBE, "COMMIT"):
        connection.execute(sql)


def left_open(connection):
    with connection.pipeline():
        for sql in (READ, "BEGIN", PROBE):
            connection.execute(sql)
    connection.execute("COMMIT")


def with_a_look_at_locks(connection):
    connection.execute(READ)
    blocking(must_end(connection))


with psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None, cursor_factory=psycopg.ClientCursor) as one:
    one.execute("CREATE TEMP TABLE costs (id int PRIMARY KEY); INSERT INTO costs SELECT generate_series(1, 1000)")
    one.execute("CREATE SCHEMA IF NOT EXISTS siteswitch_tables")
    one.execute("CREATE OR REPLACE FUNCTION siteswitch_tables.vet_locks() RETURNS boolean RETURN false")
    for _ in range(3):
        for way in (bare, in_a_block, left_open, with_a_look_at_locks):
            times = []
            for _ in range(2000):
                began = time.perf_counter()
                way(one)
                times.append(time.perf_counter() - began)
            print(f"{way.__name__} {1e6 * statistics.median(times):.0f} us", end="; ")
        print()
