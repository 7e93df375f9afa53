"""A site that cannot serve is never called ready, and no move ends on it in silence. The tests share one lab."""

import json
import subprocess
import sys
import tomllib
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest
import tomli_w
from msgspec.structs import replace

from siteswitch.config import Secret
from siteswitch.guard import connect_sync
from siteswitch_lab import configs
from siteswitch_lab.servers.cassandra import Cassandra
from siteswitch_lab.servers.garage import Garage

pytestmark = pytest.mark.bare


@pytest.fixture
def lab(module_lab):
    return module_lab


@pytest.fixture
def operator(lab, operator_of):
    operator = operator_of(lab)
    operator.sees_all_well()
    return operator


@contextmanager
def dead(lab, *nodes):
    lab.kill(*nodes)
    try:
        yield
    finally:
        lab.start(*nodes)


@contextmanager
def edited(path, edit):
    before = path.read_text()
    edit(table := tomllib.loads(before))
    path.write_text(tomli_w.dumps(table))
    try:
        yield
    finally:
        path.write_text(before)


@contextmanager
def full_bucket(lab, site):
    garage = Garage(lab.folder, lab.nodes(site, "blobs")[0])
    update = f"UpdateBucket?id={garage._admin('ListBuckets')[0]['id']}"
    garage._admin(update, {"quotas": {"maxObjects": 100, "maxSize": None}})
    try:
        yield
    finally:
        garage._admin(update, {"quotas": {"maxObjects": None, "maxSize": None}})


def test_check_knows_every_node_and_guard(lab, operator):
    processes = lab.run("check")[1]["processes"]
    assert {each["name"] for each in processes if each["role"] != "guard"} == set(lab.config().node_names())
    assert sorted(each["place"] for each in processes if each["role"] == "guard") == ["east", "east", "west", "west"]
    assert all(each["version"] and each["configuration"] for each in processes)


def test_another_program_holds_every_free_connection(lab, operator):
    shard = lab.config().places["west"].rows[0]
    with ExitStack() as held:
        for _ in range(3):  # A connection that the harness had open for a moment has been given back since.
            with suppress(psycopg.OperationalError):
                while True:
                    options = {"password": shard.password.reveal(), "application_name": "reports"}
                    held.enter_context(psycopg.connect(shard.primary, **options))
        operator.sees_west_unfit("no free connections")
        assert "(reports)" in operator.check()


def test_a_full_bucket(lab, operator):
    with full_bucket(lab, "west"):
        operator.sees_west_unfit("quota")


@pytest.mark.parametrize(("node", "cause"), [("west-blobs-0", "west blobs"), ("west-scribe-0", "No scribe at west")])
def test_a_dead_blob_store_or_scribe(lab, operator, node, cause):
    with dead(lab, *(each.name for each in lab.nodes("west", node.split("-")[1]))):
        operator.sees_west_unfit(cause)


def test_accounts_that_have_the_default_single_copy(lab, operator):
    def execute(site, statement):
        node = Cassandra(lab.folder, lab.nodes(site, "content")[0])
        return node._execute(configs.USER, lab.folder.secret("content"), statement)

    def replicate(how):
        """West's node learns of it a moment after east's has answered."""
        execute("east", f"ALTER KEYSPACE system_auth WITH replication = {how}")
        shown = "SELECT replication FROM system_schema.keyspaces WHERE keyspace_name = 'system_auth'"
        operator.until(lambda: execute("west", shown) == execute("east", shown))

    replicate({"class": "SimpleStrategy", "replication_factor": 1})
    try:
        operator.sees_west_unfit("`system_auth` may have no copy in west")
    finally:
        replicate({"class": "SimpleStrategy", "replication_factor": 2})


def test_the_writers_dead_blob_store_fails_its_health(lab, operator):
    assert operator.http("east", "/writable")[0] == 200
    with dead(lab, "east-blobs-0"):
        operator.until(lambda: operator.http("east", "/writable")[0] == 503)
        assert "east blobs" in operator.http("east", "/writable")[1]
        operator.until(lambda: not operator.site("east")["takes_writes"])
        assert operator.http("west", "/readable")[0] == 200
        assert operator.http("east", "/media/Refused", "PUT", b"bytes")[0] == 503
        assert 'guard_requests_total{operation="put",outcome="unavailable"} 1.0' in operator.http("east", "/metrics")[1]


def test_readable_fails_with_the_standbys_database(lab, operator):
    with dead(lab, "west-rows-0"):
        operator.until(lambda: operator.http("west", "/readable")[0] == 503)
        assert "west rows 0" in operator.http("west", "/readable")[1]
        assert operator.http("east", "/readable")[0] == 200
    operator.until(lambda: operator.http("west", "/readable")[0] == 200)


@pytest.mark.parametrize(
    ("node", "named"),
    [
        ("east-controller-0", "east-controller-0"),
        ("east-auditor-0", "east-auditor-0"),
        ("east-rows-1", "east rows 0: A node takes no new connection"),
        ("east-cache-0", "east cache 0"),
    ],
)
def test_check_fails_for_a_dead_node_that_the_writer_can_do_without(lab, operator, node, named):
    with dead(lab, node):
        assert named in operator.check()
        operator.until(lambda: (east := operator.site("east"))["ready"] and named in " ".join(east["warnings"]))


def test_a_guard_that_has_a_replaced_keepers_old_address(lab, operator):
    def old_address(table):
        keeper = table["places"]["witness"]["keepers"]["witness-keeper-0"]
        keeper["address"] = keeper["address"].partition(":")[0] + ":9"

    with edited(configs.path_of(lab.folder, "west-web-1"), old_address):
        lab.restart("west-web-1")
        operator.until(lambda: not operator.site("west")["ready"])
        operator.sees_west_unfit("witness-keeper-0 is running, but not at")
    lab.restart("west-web-1")


def test_guards_whose_own_credentials_are_wrong(lab, operator):
    with edited(
        configs.path_of(lab.folder, "west-web-0"),
        lambda table: table["places"]["west"]["rows"][0].update(password="old"),
    ):
        lab.restart("west-web-0")
        operator.until(lambda: not operator.site("west")["ready"])
        operator.sees_west_unfit("password authentication failed")
    lab.restart("west-web-0")


def test_guards_that_could_open_no_new_connection_with_their_own_credentials(lab, operator):
    def as_role(table):
        shard = table["places"]["west"]["rows"][0]
        shard.update(primary=shard["primary"].replace(f"{configs.USER}@", "app@"), password="first")
        del shard["replica"]

    shard = lab.config().places["west"].rows[0]
    with psycopg.connect(shard.primary, password=shard.password.reveal(), autocommit=True) as admin:
        admin.execute("CREATE ROLE app LOGIN SUPERUSER PASSWORD 'first'")
        with edited(configs.path_of(lab.folder, "west-web-0"), as_role):
            lab.restart("west-web-0")
            operator.until(lambda: operator.http("west", "/readable")[0] == 200)
            operator.sees_all_well()
            admin.execute("ALTER ROLE app PASSWORD 'second'")
            operator.sees_west_unfit('password authentication failed for user "app"')
    lab.restart("west-web-0")


def test_a_site_whose_application_has_died(lab, operator):
    with dead(lab, "west-web-0", "west-web-1"):
        operator.sees_west_unfit("No guard at west is running")


def second_shard(table):
    for site in ("east", "west"):
        [shard] = rows = table["places"][site]["rows"]
        rows.append(
            {"primary": shard["primary"].replace("?", "2?") + "2" * ("?" not in shard["primary"]), "password": "x"}
        )


def swapped_databases(table):
    east, west = table["places"]["east"], table["places"]["west"]
    east["rows"], west["rows"] = west["rows"], east["rows"]


def test_no_restart_is_advised_or_allowed_with_a_change_that_would_stop_the_site(lab, operator):
    changes = {
        "Undo the change to `the number of shards`": second_shard,
        "Undo the change to `the order of the shards`": swapped_databases,
        "Undo the change to `the sites' names`": lambda table: table["places"].update(
            north=table["places"].pop("west")
        ),
        "Undo the change to `slices`": lambda table: table.update(slices=7, retention={"revisions": 9}),
        "No process can start with it": lambda table: table.update(slices="two"),
    }
    for advice, change in changes.items():
        with edited(configs.path_of(lab.folder, "west-scribe-0"), change):
            for options in ((), ("--rolling",)):
                code, answer = lab.run("check", *options)
                assert (code, [advice in each["fix"] for each in answer["problems"]]) == (5, [True]), answer
    with edited(lab.config_path, second_shard):
        assert "`the number of shards`" in operator.check("--rolling")


def test_an_edited_file_that_the_nodes_have_not_loaded(lab, operator):
    with edited(lab.config_path, lambda table: table["kinds"].update(avatar={"body": "blobs"})):
        assert "`kinds` is not loaded by" in operator.check()
        assert operator.check("--rolling") == ""
    with edited(lab.config_path, lambda table: table["places"]["west"]["cache"].update(nodes=["127.0.0.1:9"])):
        assert "`places.west.cache`" in operator.check()
    with edited(configs.path_of(lab.folder, "west-scribe-0"), lambda table: table.update(retention={"revisions": 9})):
        assert "The file has changed (`retention`) since it was loaded by west-scribe-0." in operator.check()
    with edited(lab.config_path, lambda table: None):  # The same settings, written another way.
        assert operator.check() == ""


def test_a_guard_that_nobody_asks_for_its_health_is_tried_too(lab, operator):
    config = lab.config("west")
    west = config.places["west"]
    west = replace(west, blobs=replace(west.blobs, secret_key=Secret("wrong")))
    with connect_sync(replace(config, places=config.places | {"west": west}), "west") as guard:
        assert guard.wait_readable(30)
        operator.until(lambda: "west blobs" in operator.check())
        assert lab.run("switch", "--to", "west")[0] == 3


@pytest.mark.parametrize(
    ("fault", "cause"),
    [(lambda lab: full_bucket(lab, "west"), "quota"), (lambda lab: dead(lab, "west-web-0", "west-web-1"), "No guard")],
    ids=["bucket", "application"],
)
def test_a_switch_whose_new_site_then_takes_no_files_goes_back_and_loses_nothing(lab, operator, fault, cause):
    command = [sys.executable, "-m", "siteswitch", "-c", lab.config_path, "switch", "--to", "west", "--json", "--yes"]
    lab.stall("rows")
    assert operator.http("east", f"/pages/Before-{cause[0]}", "PUT", b'{"text": "before"}')[0] == 201
    with subprocess.Popen(command, stdout=subprocess.PIPE) as switch:
        operator.until(lambda: (doing := lab.run("status")[1]["operation"]) and doing["steps"][-1]["name"] == "drain")
        with fault(lab):
            epoch = operator.until(lambda: lab.run("status")[1]["epoch"])
            lab.unstall("rows")
            operator.until(lambda: (lab.run("status")[1]["epoch"] or 0) > epoch)
            result = json.load(switch.stdout)
    assert (switch.returncode, result["outcome"], result["writer"]) == (4, "aborted", "east"), result["reason"]
    for said in (cause, "west took over", "writes have been switched back"):
        assert said in result["reason"]
    assert operator.http("east", f"/media/After-{cause[0]}", "PUT", b"bytes")[0] == 201
    assert "before" in operator.http("east", f"/pages/Before-{cause[0]}")[1]


def test_a_failover_is_never_refused_and_says_what_the_new_site_cannot_do(lab, operator):
    lab.kill("east")
    with full_bucket(lab, "west"):
        code, result = lab.run("failover", "--to", "west")
    assert (code, result["writer"], result["complete"]) == (5, "west", True), result["reason"]
    assert "quota" in result["reason"]
