"""The commands as clients of the API: what they print, and what they do when controllers fail."""

import asyncio
import fcntl
import json
import os
import pty
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from siteswitch.api.routing import Refusal
from siteswitch.protocol.operations import HookResult, Step, Switch
from siteswitch.stores.base import StoreError

pytestmark = pytest.mark.bare

SWITCH = "switch", "--to", "west"


def started(pair):
    pair.east.outcome = pair.west.outcome = None
    process = pair.start(*SWITCH, "--yes", "--json")
    while not pair.east.operations:
        assert process.poll() is None
        time.sleep(0.02)
    return process


@pytest.mark.parametrize(
    ("outcome", "code"), [("done", 0), ("refused", 3), ("aborted", 4), ("needs_attention", 5), ("unknown", 6)]
)
def test_each_outcome_has_its_exit_code(pair, outcome, code):
    pair.west.outcome = outcome
    exit_code, result, _ = pair.run("--json", "--yes", *SWITCH)
    assert (exit_code, result["outcome"]) == (code, outcome)


def test_a_switch_that_holds_requests_shows_those_hooks_and_each_steps_whole_time(pair):
    scripted, looks = pair.west.watch, []

    async def watch(id_, *arguments):
        looks.append(id_)
        pair.west.outcome = "done" if len(looks) > 2 else None
        operation = await scripted(id_, *arguments)
        operation.steps = [Step("hold requests", 7 if operation.outcome else 0)]
        operation.hooks = [HookResult("balancer", "pause", True, 7, "HTTP 204")]
        return operation

    pair.west.watch = watch
    progress = pair.run("--yes", "--via", "west", *SWITCH)[2]
    assert "7.00 s  hold requests" in progress
    assert "pause hook balancer: 7.00 s, HTTP 204" in progress


def test_without_a_terminal_nothing_is_sent(pair):
    code, result, _ = pair.run(*SWITCH, "--json")
    assert (code, result["outcome"], pair.east.operations) == (3, "refused", {})


@pytest.mark.parametrize(("typed", "code", "orders"), [("west", 0, [Switch(to="west", expect_epoch=3)]), ("y", 3, [])])
def test_the_prompt_shows_the_cost_and_takes_only_the_sites_name(pair, typed, code, orders):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, f"{typed}\n".encode())
    exit_code, _, err = pair.run(*SWITCH, stdin=terminal)
    assert (exit_code, pair.east.orders()) == (code, orders)
    assert "Expected write pause  0.40 s" in err


def test_a_key_far_over_its_limit_is_refused_and_not_taken_for_an_outage(pair):
    code, result, _ = pair.run("explain", "page", "k" * 100_000, "--json")
    assert (code, result["outcome"]) == (2, "refused") and "255 bytes" in result["reason"]


def test_a_viewer_and_a_stranger_are_refused(pair, monkeypatch):
    for token in ("look", "wrong"):
        monkeypatch.setenv("SITESWITCH_TOKEN", token)
        assert pair.run(*SWITCH, "--yes", "--json")[0] == 3
    assert pair.east.operations == {}


def test_a_frozen_controller_is_passed_over_and_is_left_no_order(pair):
    pair.stop("west")
    with socket.create_server(("127.0.0.1", pair.ports["west"])) as frozen:
        assert pair.run(*SWITCH, "--yes", "--json")[0] == 0
        received = frozen.accept()[0].makefile("rb").read()
        assert len(received) == 5 + int.from_bytes(received[3:5]), "more than the one TLS record of a ClientHello"
        assert pair.run("status", "--json")[1]["seen_from"] == "east"


def test_a_command_that_is_still_asking_a_frozen_controller_skips_the_interpreters_exit(pair):
    """That exit frees OpenSSL's state under the thread. The crash is rare, so a handler stands in for it."""
    script = """
import atexit, os, threading
from siteswitch.cli import connection, main
connection._CONNECT_S = 3600
atexit.register(lambda: threading.active_count() > 1 and os._exit(99))
main()
"""
    pair.stop("west")
    pair.east.outcome = "aborted"
    with socket.create_server(("127.0.0.1", pair.ports["west"])):
        command = [sys.executable, "-c", script, "-c", pair.path, "audit", "--json"]
        done = subprocess.run(command, capture_output=True)
    assert (done.returncode, json.loads(done.stdout)["outcome"]) == (4, "aborted")


def test_a_refusal_of_the_second_copy_does_not_deny_what_the_first_has_started(pair):
    start, troubles = pair.east.start, [StoreError("the answer is lost"), Refusal(401, "Its tokens are older.")]

    async def troubled(*order, **options):
        operation = await start(*order, **options)
        if troubles:
            raise troubles.pop(0)
        return operation

    pair.east.start = pair.west.start = troubled
    code, result, _ = pair.run(*SWITCH, "--yes", "--json")
    assert (code, [result["operation"]], troubles) == (0, list(pair.east.operations), [])


def test_a_controller_whose_name_is_mistyped_is_passed_over(pair):
    pair.path.write_text(pair.path.read_text().replace(f"127.0.0.1:{pair.ports['west']}", "west..invalid:1"))
    assert pair.run(*SWITCH, "--yes", "--json")[0] == 0
    code, result, _ = pair.run(*SWITCH, "--yes", "--json", "--via", "west")
    assert (code, "west..invalid" in result["reason"]) == (6, True)


def test_an_operation_is_followed_through_another_controller(pair):
    process = started(pair)
    pair.stop("west")
    pair.east.outcome = "done"
    assert json.loads(process.communicate()[0])["outcome"] == "done"
    assert len(pair.east.operations) == 1


def test_an_interrupted_command_names_the_operation_that_goes_on(pair):
    process = started(pair)
    process.send_signal(signal.SIGINT)
    result = json.loads(process.communicate()[0])
    assert (process.returncode, result["outcome"], [result["operation"]]) == (6, "unknown", list(pair.east.operations))


def test_with_no_controller_the_outcome_is_unknown(pair):
    pair.stop("east")
    assert pair.run("status", "--via", "east", "--json")[0] == 6
    pair.stop("west")
    code, result, _ = pair.run(*SWITCH, "--yes", "--json")
    assert (code, result["outcome"]) == (6, "unknown")
    assert "never sent" in result["reason"]


def test_losing_every_controller_part_way_names_the_operation(pair):
    process = started(pair)
    pair.stop("east", "west")
    result = json.loads(process.communicate()[0])
    assert (process.returncode, [result["operation"]]) == (6, list(pair.east.operations))
    assert "may still be running" in result["reason"]


def test_watching_goes_on_when_contact_is_lost(pair):
    process = pair.start("status", "--watch")
    assert any(b"epoch 3" in line for line in process.stdout)
    pair.stop("east", "west")
    assert any(b"No controller" in line for line in process.stdout)
    process.send_signal(signal.SIGINT)
    assert process.wait() == 0


def test_status_trusts_the_site_that_is_not_cut_off(pair):
    pair.east.now.places_answering = ["east"]
    pair.west.now = msgspec.structs.replace(pair.west.now, epoch=4, writer="west", places_answering=["west", "witness"])
    assert pair.run("status", "--json")[1]["writer"] == "west"
    assert pair.run("status", "--json", "--via", "east")[1]["writer"] == "east"


def test_status_hears_the_other_site_before_it_trusts_a_writer_that_may_just_have_been_cut_off(pair):
    async def slowly():
        await asyncio.sleep(0.3)
        return msgspec.structs.replace(pair.west.now, epoch=4, writer="west", places_answering=["west", "witness"])

    pair.west.status = slowly
    assert pair.run("status", "--json")[1]["writer"] == "west"


def test_status_writes_the_epoch_as_an_order_takes_it(pair):
    pair.east.now.epoch = 1002
    epoch = pair.run("status", "--via", "east")[1].decode().splitlines()[0].split()[-1]
    assert pair.run(*SWITCH, "--yes", "--expect-epoch", epoch)[0] == 0
    assert pair.east.orders() == [Switch(to="west", expect_epoch=1002)]


def test_status_says_unknown_and_loads_nothing_heavy(pair):
    command = [sys.executable, "-X", "importtime", "-m", "siteswitch", "status", "-c", pair.path]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    assert ["blobs", "unknown", "unknown"] in [line.split() for line in done.stdout.splitlines()]
    imported = {line.split()[-1] for line in done.stderr.splitlines()}
    assert not imported & {"aiohttp", "asyncio", "asyncpg", "rich", "importlib.metadata"}


def test_the_table_has_totals_first_and_one_harmless_line_for_each_title(pair, titles):
    pair.east.lose(titles)
    totals, lines = pair.run("report")[1].decode().split("\n\n")
    assert f"{len(titles)} lost" in totals
    assert len(lines.splitlines()) == 1 + len(titles)
    assert all(line.isprintable() for line in lines.splitlines())


def test_a_report_that_breaks_off_does_not_pass_for_whole(pair):
    pair.east.lose(f"Page-{n}" for n in range(6000))
    whole = pair.east.findings

    async def failing(*arguments, after, **options):
        if after:
            raise StoreError("no answer")
        return await whole(*arguments, **options)

    pair.east.findings = failing
    code, _, err = pair.run("report", "--format", "jsonl")
    assert code == 6
    assert "incomplete" in err


@pytest.mark.parametrize("format_", ["jsonl", "table"])
def test_600000_findings_pass_through_in_little_memory(pair, format_):
    pair.east.lose(f"Page-{n}" for n in range(600_000))
    process = pair.start("report", "--format", format_)
    lines = peak_kib = 0
    for line in process.stdout:
        lines += b"Page-" in line
        if lines == 590_000:
            with open(f"/proc/{process.pid}/status") as status:  # noqa: PTH123
                peak_kib = int(status.read().split("VmHWM:")[1].split()[0])
    assert (process.wait(), lines) == (0, 600_000)
    assert 0 < peak_kib < 60 << 10


def test_a_report_that_is_stopped_and_continued_amid_a_write_loses_no_line(pair, monkeypatch):
    monkeypatch.setenv("PYTHONUNBUFFERED", "1")
    pair.east.lose(f"Page-{n}" for n in range(5000))
    source, sink = os.pipe()
    fcntl.fcntl(sink, fcntl.F_SETPIPE_SZ, 4096)
    process, output = pair.start("report", "--format", "jsonl", stdout=sink), b""
    os.close(sink)
    while data := os.read(source, 4096):
        output += data
        os.kill(process.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        os.kill(process.pid, signal.SIGCONT)
    os.close(source)
    assert (process.wait(), output.count(b"\n")) == (0, 5000)


def test_a_conflict_is_listed_shown_exactly_and_resolved(pair):
    pair.east.lose(["-dash"], state="conflict")
    pair.east.sides["-dash"] = b"\x00\xff\x1b\r\n", None
    [conflict] = pair.run("conflicts", "list", "--json")[1]["conflicts"]
    assert (conflict["kind"], conflict["key"], conflict["version"]) == ("page", "-dash", "3-7")
    assert pair.run("conflicts", "show", "--", "page", "-dash")[1] == b"\x00\xff\x1b\r\n"
    assert pair.run("conflicts", "--json", "show", "page", "other")[0] == 3
    assert pair.run("conflicts", "resolve", "--keep", "current", "--", "page", "-dash")[0] == 0
    assert pair.east.orders()[0].key == ("page", "-dash")


def test_a_conflict_whose_key_lacks_its_body_says_so_and_still_gives_the_stranded_write(pair):
    pair.east.sides["A"] = b"kept", "missing"
    code, answer, _ = pair.run("conflicts", "show", "page", "A", "--json")
    assert (code, "lacks its current body" in answer["reason"]) == (3, True)
    assert pair.run("conflicts", "show", "page", "A")[1] == b"kept"


def test_a_stranded_delete_is_not_shown_as_an_empty_file(pair):
    pair.east.sides["A"] = None, b"text"
    assert pair.run("conflicts", "show", "page", "A", "--json")[1]["stranded"]["deleted"]
    assert b"`--keep stranded` deletes the key" in pair.run("conflicts", "show", "page", "A", "--diff")[1]
    assert pair.run("conflicts", "show", "page", "A")[0] == 3


@pytest.fixture(autouse=True)
def interruptible():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job would pass on ignoring it.


def test_an_empty_key_is_refused(pair):
    status, _, problem = pair.call("/api/explain?kind=page&key=")
    assert (status, problem["detail"]) == (400, "A key is 1 to 255 bytes of UTF-8.")


@pytest.mark.parametrize("words", [("report", "--format", "csv"), ("status",), ("--json", "status")], ids=" ".join)
def test_output_to_a_full_disk_ends_with_a_sentence_and_a_documented_code(pair, words):
    pair.east.lose(["Lost"])
    with Path("/dev/full").open("w") as full:
        process = pair.start(*words, stdout=full)
    _, said = process.communicate()
    assert (process.returncode, b"No space left" in said, b"Traceback" in said) == (6, True, False)
