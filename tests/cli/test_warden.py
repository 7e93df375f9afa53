"""The warden ends every process of a job."""

import subprocess
import sys
import time

import psutil
import pytest

from siteswitch.runtime import clock

# Like cron, it starts its work in another session. That work ends once the file in $0 exists.
JOB = """setsid sh -c 'echo $$; until [ -e "$0" ]; do sleep 0.05; done; echo finished' "$0" & wait"""


@pytest.fixture
def warden(tmp_path):
    command = [sys.executable, "-m", "siteswitch.jobs.warden", "sh", "-c", JOB, tmp_path / "finish"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"%f\n" % (clock.now() + 600))
        process.work = psutil.Process(int(process.stdout.readline()))
        yield process


@pytest.mark.parametrize("event", ["the lease runs out", "the runner dies", "the job's first process dies"])
def test_no_process_is_left(warden, event):
    if event == "the lease runs out":
        warden.stdin.write(b"%f\n" % (clock.now() + 0.2))
    elif event == "the runner dies":
        warden.stdin.close()
    else:
        warden.work.parent().kill()
    assert (warden.wait(60), warden.work.is_running()) == (137, False)


def test_work_under_way_may_finish_after_the_job_is_asked_to_stop(warden, tmp_path, wait_for):
    first = warden.work.parent()
    warden.stdin.write(b"terminate\n")
    wait_for(lambda: not first.is_running())
    (tmp_path / "finish").touch()
    assert (warden.stdout.read(), warden.wait(60)) == (b"finished\n", 143)


def test_no_process_is_left_if_the_warden_is_killed_with_its_runner(warden, tmp_path):
    time.sleep(3)  # Work in another session is covered from the warden's next search on.
    warden.kill()
    try:
        assert warden.communicate(timeout=20)[0] == b""  # Each of the job's processes holds this output open.
    finally:
        (tmp_path / "finish").touch()


RUNNER = """
import asyncio, os
from siteswitch.jobs.process import Command
from siteswitch.runtime import clock

async def main():
    job = Command(["sh", "-c", "kill -STOP $PPID; echo frozen; exec sleep 90"], dict(os.environ))
    job.allow_until(clock.now() + 600)
    await asyncio.to_thread(input)
    job.allow_until(clock.now())
    print(await job.wait())

asyncio.run(main())
"""


def test_a_job_ends_on_time_though_its_warden_is_frozen():
    with psutil.Popen([sys.executable, "-c", RUNNER], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as runner:
        assert runner.stdout.readline() == b"frozen\n"
        [frozen] = runner.children()
        try:
            assert runner.communicate(b"\n", timeout=45)[0] == b"137\n"  # The job holds this output open.
        finally:
            if frozen.is_running():
                frozen.kill()
