"""`check` against live stores."""

import re
import shutil
import subprocess
import sys
import tomllib

import psycopg
import tomli_w

from siteswitch.guard import Payload, connect_sync
from siteswitch_lab import configs
from siteswitch_lab.nodes import Nodes
from siteswitch_lab.plan import HARNESS_ROLES


def at_west(lab, *statements):
    shard = lab.config().places["west"].rows[0]
    with psycopg.connect(shard.primary, password=shard.password.reveal(), autocommit=True) as connection:
        for statement in statements:
            connection.execute(statement)


def test_with_no_node_running_it_still_checks_the_stores_and_names_each_fix(make_lab):
    lab = make_lab(content=False, stores_only=True)
    at_west(lab, "ALTER SYSTEM SET full_page_writes = off", "SELECT pg_reload_conf()")
    text = lab.config_path.read_text().replace("lorewiki.render:render", "lorewiki.render:draw")
    text += '[hooks.dns]\nwhen = ["after"]\ncommand = ["true --now"]\n'
    text += '[hooks.fine]\nwhen = ["after"]\ncommand = ["true"]\n'
    text += '[hooks.pager]\nwhen = ["abort"]\nurl = "env:NO_PAGER"\n'
    lab.config_path.write_text(text.replace(f"file:{lab.folder.secrets / 'cache'}", "env:NOT_SET", 1))
    code, result = lab.run("check")
    assert (code, result["outcome"]) == (5, "needs_attention")
    found = [" ".join(problem.values()) for problem in result["problems"]]
    for where, words in [
        ("controllers", "siteswitch serve"),
        ("witness-keeper-0", "silent"),
        ("west rows 0", "Set full_page_writes = on"),
        ("east rows 0", "Start this site's auditors"),
        ("east cache 0", "env:NOT_SET"),
        ("kinds.page.render", "draw"),
        ("hooks.dns", "no program 'true --now'"),
        ("hooks.pager", "env:NO_PAGER"),
    ]:
        assert any(line.startswith(where) and words in line for line in found), found
    assert not any(line.startswith(("west cache", "east blobs", "west blobs", "hooks.fine")) for line in found)


def test_nodes_started_on_empty_stores_set_them_up_by_themselves(make_lab, wait_for, request):
    lab = make_lab(content=False, stores_only=True)
    nodes = [node for node in lab.nodes() if node.role in HARNESS_ROLES]
    for node in nodes:
        shutil.copy(configs.path_of(lab.folder, node.place), configs.path_of(lab.folder, node.name))
    for server in Nodes(lab.folder, nodes).servers:
        server.launch()
    request.addfinalizer(Nodes(lab.folder, nodes).kill)
    wait_for(lambda: lab.run("check")[0] == 0)
    with connect_sync(lab.config("east"), "east") as east, connect_sync(lab.config("west"), "west") as west:
        assert east.wait_readable(60)
        east.put("media", "first", body=Payload(b"bytes"))
        wait_for(lambda: lab.run("status")[1]["at_risk_keys"] == 0)
        assert lab.run("switch", "--to", "west")[0] == 0
        assert west.get("media", "first").body.read() == b"bytes"


def test_a_hook_that_only_the_standby_cannot_run_is_named(make_lab, wait_for):
    lab = make_lab(content=False)
    path = configs.path_of(lab.folder, "west-controller-0")
    path.write_text(path.read_text() + '\n[hooks.dns]\nwhen = ["after"]\nurl = "env:NEVER_SET"\n')
    lab.restart("west-controller-0")

    def found():
        return [problem["problem"] for problem in lab.run("check")[1]["problems"] if problem["where"] == "hooks.dns"]

    wait_for(found)
    assert "env:NEVER_SET" in found()[0] and "west-controller-0" in found()[0]


def test_restarts_can_go_on_once_any_controller_has_a_keeper_s_new_address(make_lab, wait_for, tmp_path, request):
    lab = make_lab(content=False)
    [keeper] = lab.nodes("witness", "keeper")
    lab.wipe("witness")
    for path in (lab.config_path, *configs.path_of(lab.folder, keeper.name).parent.glob("*-0.toml")):
        if "places" in (table := tomllib.loads(path.read_text())):
            table["places"]["witness"]["keepers"][keeper.name] = {"address": f"{keeper.host}:{keeper.port() + 50}"}
            path.write_text(tomli_w.dumps(table))
    command = ["-c", configs.path_of(lab.folder, keeper.name), "serve", keeper.name, "--data-dir", tmp_path / "new"]
    moved = subprocess.Popen([sys.executable, "-m", "siteswitch", *command])
    request.addfinalizer(lambda: (moved.kill(), moved.wait()))
    [silent] = [each for each in lab.run("check", "--rolling")[1]["problems"] if each["where"] == keeper.name]
    assert "restart the controllers first" in silent["fix"]
    lab.restart("west-controller-0")
    wait_for(lambda: lab.run("check", "--rolling")[0] == 0)


def test_a_schema_that_was_changed_at_one_site_is_named(make_lab):
    lab = make_lab(content=False)
    at_west(lab, "ALTER TABLE siteswitch.heads DISABLE TRIGGER USER", "ALTER TABLE siteswitch.format ADD note text")
    code, result = lab.run("check")
    found = [problem["problem"] for problem in result["problems"]]
    assert code == 5
    assert "The column format.note is missing at east, and text at west." in found
    assert any(re.fullmatch(r"The trigger \w+ on heads is .*on at east, and off at west.", line) for line in found)
