"""What the command does before it reaches any controller."""

import json
import os
import shlex
import subprocess
import sys

import click
import pytest

from siteswitch.cli.app import siteswitch


@pytest.fixture
def run(tmp_path):
    def run(*arguments, **environment):
        command = [sys.executable, "-m", "siteswitch", *arguments]
        return subprocess.run(command, cwd=tmp_path, env=os.environ | environment, capture_output=True, text=True)

    assert run("init").returncode == 0
    return run


def test_init_writes_a_valid_file_and_never_overwrites_one(run, tmp_path):
    assert run("check", "--offline").returncode == 0
    (tmp_path / "siteswitch.toml").write_text("mine")
    assert run("init").returncode == 3
    assert (tmp_path / "siteswitch.toml").read_text() == "mine"


def test_a_file_saved_on_windows_reads_the_same(run, tmp_path):
    path = tmp_path / "siteswitch.toml"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert run("check", "--offline").returncode == 0


@pytest.mark.parametrize(
    ("arguments", "named"),
    [
        ([], "command"),
        (["swich"], "switch"),
        (["switch"], "--to"),
        (["switch", "--to", "witness"], "east or west"),
        (["switch", "--to", "west", "--max-pause-s", "-1"], "--max-pause-s"),
        (["switch", "--to", "west", "--max-pause-s", "nan"], "--max-pause-s"),
        (["arm", "--to", "west", "--after-s", "2.9"], "--after-s"),
        (["arm", "--to", "west", "--lose-at-most", "-1"], "--lose-at-most"),
        (["failover", "--to", "west", "--confirm-down", "mars"], "witness"),
        (["status", "--via", "mars"], "--via"),
        (["status", "-c", "missing.toml"], "missing.toml"),
        (["status", "--watch"], "--watch"),
        (["report", "--finding", "maybe-lost"], "maybe_lost"),
        (["report", "--state", "Open"], "given_up"),
        (["explain", "page", b"\xff"], "UTF-8"),
        (["serve", "nobody", "--data-dir", "data"], "nobody"),
    ],
)
def test_a_usage_error_is_one_json_object_that_names_the_mistake(run, arguments, named):
    done = run("--json", *arguments)
    assert done.returncode == 2
    assert named in json.loads(done.stdout)["reason"]


def test_the_shell_completes_site_names(run):
    done = run(_SITESWITCH_COMPLETE="bash_complete", COMP_WORDS="siteswitch switch --to w", COMP_CWORD="3")
    assert done.stdout == "plain,west\n"


def leaves(group):
    for command in group.commands.values():
        yield from leaves(command) if isinstance(command, click.Group) else [command]


@pytest.mark.parametrize("command", list(leaves(siteswitch)), ids=lambda command: command.name)
def test_help_has_examples_that_parse(command):
    examples = [line for line in command.epilog.splitlines() if line.startswith("  siteswitch ")]
    assert examples
    for example in examples:
        words = shlex.split(example.split(" > ")[0].split(" | ")[0])
        command.make_context(command.name, words[words.index(command.name) + 1 :])


@pytest.mark.parametrize(("operation", "code"), [("switch", 0), ("failover", 5)])
def test_check_names_a_hook_that_can_never_run(run, tmp_path, operation, code):
    with (tmp_path / "siteswitch.toml").open("a") as file:
        file.write(f'\n[hooks.hold]\nwhen = ["pause"]\noperations = ["{operation}"]\ncommand = ["true"]\n')
    checked = run("check", "--offline")
    assert (checked.returncode, "can never run" in str(checked.stdout)) == (code, bool(code))
