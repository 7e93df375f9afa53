"""Runs the runbook's commands as written, on a terminal, with each section's fault in force."""

import itertools
import os
import pty
import re
import subprocess
import sys
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
import tomli_w

from siteswitch_lab import configs
from siteswitch_lab.plan import PRODUCT_ROLES

pytestmark = pytest.mark.bare

RUNBOOK = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
SECTIONS = {
    title: "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)).splitlines()
    for title, _, text in (section.partition("\n") for section in RUNBOOK.split("\n## ")[1:])
}


@pytest.fixture
def follow(lab, tmp_path):
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = os.environ | {"SITESWITCH_CONFIG": str(lab.config_path), "PATH": path}

    def follow(title):
        output = ""
        for command in SECTIONS[title]:
            keyboard, terminal = pty.openpty()
            if site := re.search(r"--(?:to|give-up-on) (\w+)", command):
                os.write(keyboard, f"{site[1]}\n".encode())
            done = subprocess.run(
                command, shell=True, stdin=terminal, cwd=tmp_path, env=environment, capture_output=True, text=True
            )
            os.close(keyboard)
            os.close(terminal)
            print(f"$ {command}\n{done.stderr}{done.stdout}")
            assert done.returncode == (5 if "--accept-backup" in command else 0), command
            output += done.stdout
        return output

    return follow


@pytest.fixture
def workers(lab, wiki, wait_for, tmp_path):
    """Runs a worker at each site, as the runbook says. `work_at` queues a job, and waits for that site to do it."""
    line, numbers = re.search(r"^siteswitch run .*", RUNBOOK, re.MULTILINE)[0], itertools.count()
    (tmp_path / "queue").mkdir()

    def work_at(site):
        (job := tmp_path / "queue" / f"Job-{next(numbers)}").touch()
        wait_for(lambda: wiki.get(site, job.name) == site and not job.exists())

    @contextmanager
    def workers():
        with ExitStack() as running:
            for site in ("east", "west"):
                config = configs.path_of(lab.folder, lab.nodes(site, "web")[0].name)
                worker = [sys.executable, Path(__file__).with_name("worker.py"), site, lab.urls(site)[0], tmp_path]
                command = [sys.executable, "-m", *line.replace("SITE", site).removesuffix("WORKER").split(), *worker]
                log = running.enter_context((tmp_path / f"{site}.log").open("w"))
                runner = subprocess.Popen(command, stderr=log, env=os.environ | {"SITESWITCH_CONFIG": str(config)})
                running.enter_context(runner)
                running.callback(runner.kill)
            wait_for(lambda: all(s["jobs"] for s in lab.run("status", "--via", "west")[1]["sites"].values()))
            yield work_at
        assert "overlaps" not in (tmp_path / "log").read_text()

    return workers


def test_no_section_is_left_out():
    assert set(re.findall(r'follow\("(.+?)"\)', Path(__file__).read_text())) == SECTIONS.keys()


def test_a_move_a_failback_and_a_new_witness(lab, follow, workers, wiki, wait_for, tmp_path):
    wait_for(lambda: lab.run("arm", "--to", "west", "--dry-run")[0] == 0)
    follow("An armed failover")
    with workers() as work_at:
        work_at("east")
        assert "as east does" in follow("Planned move")
        work_at("west")
        # A stall that outlasts a lease kills the worker, which then has no last words.
        assert wiki.get("west", "Last-words") == "east" or "lease had run out" in (tmp_path / "east.log").read_text()
    assert wiki.put("west", "Atlantis", "written in west") == 201
    follow("Failback")
    assert wiki.get("east", "Atlantis") == "written in west"
    lab.wipe("witness")
    follow("The witness is lost")
    assert wiki.put("east", "Atlantis", "without the witness") == 200
    lab.start("witness")
    wait_for(lambda: "witness" in lab.run("status")[1]["places_answering"])
    follow("Replacing a keeper")

    [old] = lab.nodes("witness", "keeper")
    nodes = [node for node in lab.nodes() if node.role in PRODUCT_ROLES and node != old]
    lab.kill(old.name)
    for path in (lab.config_path, *(configs.path_of(lab.folder, node.name) for node in (old, *nodes))):
        table = tomllib.loads(path.read_text())
        table["places"]["witness"]["keepers"][old.name] = {"address": f"{old.host}:{old.port() + 1}"}
        path.write_text(tomli_w.dumps(table))
    serve = ["-c", configs.path_of(lab.folder, old.name), "serve", old.name, "--data-dir", tmp_path / "new"]
    with subprocess.Popen([sys.executable, "-m", "siteswitch", *serve]) as new, ExitStack() as running:
        running.callback(new.kill)
        for node in nodes:
            if node.role != "keeper":
                lab.restart(node.name)
        wait_for(lambda: wiki.put("east", "Atlantis", "after the other nodes") == 200)
        for node in nodes:
            if node.role == "keeper":
                lab.kill(node.name)
                assert wiki.put("east", "Atlantis", f"without {node.name}") == 200
                lab.start(node.name)
                wait_for(lambda: not any("keeper" in each["where"] for each in lab.run("check")[1]["problems"]))
        follow("Replacing a keeper")


def test_two_keepers_that_are_added_outlast_the_first(lab, follow, wiki, wait_for, tmp_path):
    [first], statuses, added = lab.nodes("west", "keeper"), [], {}
    nodes = sorted((node for node in lab.nodes() if node.role in PRODUCT_ROLES), key=lambda node: node.role != "keeper")
    with ExitStack() as running:
        for number in (1, 2):
            name = f"west-keeper-{number}"
            for path in (lab.config_path, *(configs.path_of(lab.folder, node.name) for node in nodes)):
                table = tomllib.loads(path.read_text())
                table["places"]["west"]["keepers"][name] = {"address": f"{first.host}:{first.port() + number}"}
                path.write_text(tomli_w.dumps(table))
            for each in reversed(range(1, number + 1)):  # The lab does not know them, so they are started from here.
                if each in added:
                    added[each].terminate()
                    added[each].wait()
                options = ["serve", f"west-keeper-{each}", "--data-dir", tmp_path / str(each)]
                command = [sys.executable, "-m", "siteswitch", "-c", configs.path_of(lab.folder, first.name), *options]
                added[each] = running.enter_context(subprocess.Popen(command))
                running.callback(added[each].kill)
            for node in nodes:
                lab.restart(node.name)
                wait_for(lambda: lab.run("check", "--rolling")[0] == 0)
                wait_for(lambda: wiki.get("east", "Nothing") == 404)
                statuses.append(wiki.put("east", "Atlantis", f"after {node.name}"))
            follow("Adding keepers")
        assert set(statuses) == {200, 201}
        wait_for(lambda: lab.run("status")[1]["at_risk_keys"] == 0)
        lab.kill("east", first.name)
        assert lab.run("failover", "--to", "west")[0] == 0
        assert wiki.get("west", "Atlantis") == f"after {nodes[-1].name}"


def test_an_emergency_and_its_repair(lab, follow, workers, wiki, tmp_path):
    with workers() as work_at:
        work_at("east")
        lab.stall("rows")
        assert [wiki.put("east", title, "stranded text") for title in ("Atlantis", "Lemuria")] == [201, 201]
        lab.kill("east")
        assert "Lemuria" in follow("Emergency")
        work_at("west")
    assert "Lemuria" in (tmp_path / "report.csv").read_text()
    assert wiki.put("west", "Atlantis", "a stopgap") == 201
    lab.unstall("rows")
    lab.start("east")
    assert "stranded text" in follow("The old site returns")
    assert [wiki.get("west", title) for title in ("Atlantis", "Lemuria")] == ["stranded text"] * 2


def test_a_site_lost_for_good_and_rebuilt(lab, follow, wiki, tmp_path, wait_for):
    lab.stall("rows")
    assert wiki.put("east", "Lemuria", "never copied") == 201
    lab.wipe("east")
    follow("A site is lost for good")
    assert "Lemuria" in (tmp_path / "given-up.jsonl").read_text()
    assert lab.run("status")[1]["open_findings"] == 0
    assert wiki.put("west", "Atlantis", "written alone") == 201
    lab.unstall("rows")
    lab.start("east")
    follow("Rebuilding a site")
    wait_for(lambda: wiki.get("east", "Atlantis") == "written alone")


@pytest.mark.long
def test_backups_of_both_sites_undo_a_delete(lab, follow, wiki, wait_for):
    stores = [node.name for role in ("rows", "content", "blobs") for node in lab.nodes(role=role)]
    assert lab.run("switch", "--to", "west")[0] == lab.run("switch", "--to", "east")[0] == 0
    assert wiki.put("east", "Atlantis", "deleted by mistake") == 201
    wait_for(lambda: lab.run("status")[1]["at_risk_keys"] == 0)
    lab.snapshot(*stores)
    assert wiki.delete("east", "Atlantis") in (200, 204)
    lab.kill("east", "west", "witness")
    lab.wipe(*(node.name for role in ("keeper", "cache") for node in lab.nodes(role=role)))
    lab.restore(*stores)
    lab.start("east", "west", "witness")
    wait_for(lambda: "the journal has been lost" in str(lab.run("status")[1]))
    assert "the journal has been lost" in str(lab.run("check")[1]["problems"])
    for command in (("switch", "--to", "east"), ("failover", "--to", "west"), ("rejoin", "--site", "west")):
        code, answer = lab.run(*command)
        assert (code, "--accept-backup" in answer["reason"]) == (3, True)
    assert wiki.get("east", "Atlantis") == 503

    follow("Both sites from backups")
    assert [wiki.get(site, "Atlantis") for site in ("east", "west")] == ["deleted by mistake"] * 2
    assert lab.run("switch", "--to", "west")[0] == 0
    assert wiki.put("west", "Atlantis", "edited again") == 200
