"""The wheel without the `lab` extra."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from siteswitch.cli.app import siteswitch
from siteswitch_lab.plan import HARNESS_ROLES
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.unrepaired

ADAPTER = Path(__file__).parents[2] / "examples/folder-adapter"


def test_it_brings_nothing_of_the_labs_and_runs_every_node_and_command(wheel, install, run, lab, monkeypatch, tmp_path):
    programs = install(wheel)
    installed = {each["name"].lower() for each in json.loads(run(programs / "pip", "list", "--format=json"))}
    assert not installed & {"cmarkgfm", "patroni", "psycopg", "py-rattler", "trustme", "pytest"}
    refusal = subprocess.run([programs / "siteswitch", "demo"], capture_output=True, text=True)
    assert (refusal.returncode, "`lab` extra" in refusal.stderr) == (2, True)

    nodes = [node.name for node in lab.nodes() if node.role in HARNESS_ROLES]
    epoch = lab.run("status")[1]["epoch"]
    monkeypatch.setattr(sys, "executable", str(programs / "python"))
    lab.restart(*nodes)
    assert all(Path(f"/proc/{lab.pid(name)}/cmdline").read_text().startswith(str(programs)) for name in nodes)
    assert "Wrote" in run(programs / "siteswitch", "init", cwd=tmp_path)
    for name in siteswitch.commands:
        assert "Usage" in run(programs / "siteswitch", name, "--help")
    # The restarted scribe opens a new epoch, and that would abort a switch.
    wait_for(lab.folder, "a new epoch", lambda: (lab.run("status")[1].get("epoch") or 0) > epoch)
    for words in [
        "status",
        "switch --to west",
        "failover --to east",
        "report",
        "rejoin --site west",
        "reconcile",
        "conflicts list",
        "audit",
        "explain page Atlantis",
        "abort",
        "history",
    ]:
        code, result = lab.run(*words.split())
        assert code == 0, (words, result)
    # Lorewiki's renderer is the application's own code, and needs its own library.
    assert [problem["where"] for problem in lab.run("check")[1]["problems"]] == ["kinds.page.render"]


def test_another_package_adds_an_adapter_and_runs_the_contract_suite_on_it(wheel, install, run, tmp_path):
    programs = install(wheel, ADAPTER, "pytest-asyncio")
    output = run(programs / "pytest", "-p", "no:cacheprovider", f"--basetemp={tmp_path / 'pytest'}", ADAPTER)
    assert "test_folder.py ........" in output

    run(programs / "siteswitch", "init", cwd=tmp_path)
    path = tmp_path / "siteswitch.toml"
    text = path.read_text().replace(
        "[places.east.blobs]", '[places.east.blobs]\nadapter = "folder"\noptions.path = "."'
    )
    program = """if True:
        from pathlib import Path
        from siteswitch import config
        from siteswitch.stores.connect import connect
        try:
            print(type(connect(config.load(Path("siteswitch.toml")).places["east"]).bodies["blobs"]).__name__)
        except config.ConfigError as error:
            print(error)"""
    for name, printed in [("folder", "FolderBodies"), ("foldr", "Did you mean `folder`?")]:
        path.write_text(text.replace('"folder"', f'"{name}"'))
        assert printed in run(programs / "python", "-c", program, cwd=tmp_path)
