"""What a switch answers when another is under way, or when the site that runs it is lost."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from siteswitch.cli import wording
from siteswitch_lab import configs

pytestmark = pytest.mark.bare


def running(lab):
    operation = lab.run("status", "--via", "east")[1]["operation"]
    return [step["name"] for step in operation["steps"]] if operation else []


@pytest.fixture
def draining(module_lab, module_wiki, wait_for):
    """A switch to west that cannot end until the rows flow again."""
    lab = module_lab
    lab.stall("rows")
    assert module_wiki.put("east", "Atlantis", "text") < 300
    with ThreadPoolExecutor() as pool:
        away = pool.submit(lab.run, "switch", "--to", "west")
        wait_for(lambda: "drain" in running(lab))
        yield pool, away
        lab.unstall("rows")


def test_a_switch_to_the_writer_waits_for_a_move_away_and_then_moves_back(module_lab, draining, wait_for):
    lab, (pool, away) = module_lab, draining
    assert lab.run("switch", "--to", "east", "--dry-run")[1]["outcome"] == "refused"
    back = pool.submit(lab.run, "switch", "--to", "east")
    wait_for(lambda: back.done() or "wait for an earlier operation" in running(lab))
    lab.unstall("rows")
    assert [(each.result()[1]["outcome"], each.result()[1]["writer"]) for each in (away, back)] == [
        ("done", "west"),
        ("done", "east"),
    ]
    assert lab.run("status")[1]["writer"] == "east"
    assert ["Waited for earlier" in wording.operation(each.result()[1]) for each in (away, back)] == [False, True]


def test_a_switch_whose_target_dies_says_that_it_aborted(module_lab, module_wiki, draining, wait_for):
    lab, (_, away) = module_lab, draining
    lab.kill("west")
    code, result = away.result()
    assert (code, result["writer"], result["write_pause_seconds"]) == (4, "east", 0), result["reason"]
    assert module_wiki.put("east", "Atlantis", "more") == 200
    lab.start("west")

    def outcome_at_west():
        operations = lab.run("history", "--via", "west")[1].get("operations", ())
        return [each["outcome"] for each in operations if each["operation"] == result["operation"]]

    wait_for(lambda: outcome_at_west() == ["aborted"])


def test_the_switch_of_a_controller_that_is_renamed_is_shown_and_taken_over(module_lab, draining, wait_for):
    """It comes last, since the lab does not know the new name."""
    lab, (_, away), old, new = module_lab, draining, "west-controller-0", "west-renamed"
    wait_for(lambda: any(not each["outcome"] for each in lab.run("history", "--via", "east")[1]["operations"]))
    lab.kill(old)
    for path in (lab.config_path, *(configs.path_of(lab.folder, name) for name in (old, "east-controller-0"))):
        path.write_text(path.read_text().replace(f"controllers.{old}]", f"controllers.{new}]"))
    lab.restart("east-controller-0")
    command = [sys.executable, "-m", "siteswitch", "-c", configs.path_of(lab.folder, old), "serve", new]
    command += ["--data-dir", lab.data_dir(old)]
    with subprocess.Popen(command) as renamed:
        try:
            for site in ("east", "west"):
                wait_for(lambda site=site: lab.run("status", "--via", site)[0] == 0)
            wait_for(lambda: (lab.run("status")[1]["operation"] or {}).get("controller") == new)
            lab.unstall("rows")
            wait_for(lambda: lab.run("history")[1]["operations"][-1]["outcome"] == "done")
            assert lab.run("status")[1]["writer"] == "west"
            away.result()
        finally:
            renamed.kill()
