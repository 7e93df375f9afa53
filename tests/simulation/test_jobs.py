"""A job runs at the writer, and never at both sites."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest
from steps import FILE, holds, until, write
from test_missed_files import ROW, missed_by_west, rejoin

from siteswitch.config import Hook
from siteswitch.config.secrets import Secret
from siteswitch.controller import hooks
from siteswitch.jobs import runner as runners
from siteswitch.jobs.runner import Runner
from siteswitch.operations import upgrade
from siteswitch.protocol import election
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.operations import Abort, Failover, Rehearse, Switch, Upgrade
from siteswitch.runtime import clock
from siteswitch.scribe import approach
from siteswitch.site import introspection
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

GRACE_S = 5


class Job:
    """The simulator starts no programs. As under a warden, it ends on time whatever becomes of its runner."""

    def __init__(self, jobs, site):
        self.site, self.asked, self._jobs, self._loop = site, False, jobs, jobs.loop
        self.start, self._deadline, self._finish = jobs.loop.now, float("inf"), float("inf")
        self.crashes = site == jobs.crashes_at
        if self.crashes:
            self._finish = self.start + 0.3
        jobs.append(self)

    @property
    def end(self):
        return min(self._deadline + self._jobs.dying_s, self._finish)

    def allow_until(self, deadline):
        if self._loop.now < self._deadline:
            self._deadline = self._loop.now + max(deadline - clock.now(), 0)

    def terminate(self):
        self.asked_at = self._loop.now
        self.asked, self._finish = True, self._loop.now + self._jobs.stopping_s

    async def wait(self):
        while self._loop.now < self.end:
            await asyncio.sleep(0.05)
        return int(self.crashes)


class Jobs(list):
    crashes_at = None

    def __init__(self, world, sites=("east", "west"), stopping_s=2, dying_s=0, name="worker", grace_s=GRACE_S):
        self.loop, self.stopping_s, self.dying_s, self.runners = world.loop, stopping_s, dying_s, {}
        for site in sites:
            runner = Runner(world.services[f"{site}-web-0"]._site, name, partial(Job, self, site), grace_s)
            self.runners[site] = runner
            world.loop.after(0, world.process(f"{site}-web-0"), runner.start)

    async def run_at(self, site):
        await until(lambda: any(job.site == site and job.end > self.loop.now for job in self))
        assert all(job.end < self[-1].start for job in self[:-1])

    @property
    def gap_s(self):
        return self[-1].start - self[0].end


async def switch(stopping_s, world, clients, faults, operator):
    await (jobs := Jobs(world, stopping_s=stopping_s)).run_at("east")
    fenced_at = []
    assert (await operator.order(Rehearse("west"))).outcome == "done"
    assert not jobs[0].asked
    world.events.tripwires["Yield"] = lambda: fenced_at.append(world.loop.now)
    moved = await operator.order(Switch("west"))
    await jobs.run_at("west")
    assert (moved.outcome, len(jobs), jobs[0].asked, jobs[0].end < fenced_at[0]) == ("done", 2, True, True)
    [step] = [step for step in moved.steps if step.name == "stop the jobs"]
    assert step.seconds == pytest.approx(min(stopping_s, GRACE_S), abs=0.6)
    assert moved.write_pause_seconds == pytest.approx(min(stopping_s, GRACE_S) + jobs.gap_s, abs=0.4)
    assert jobs.gap_s < 3


@pytest.mark.parametrize("stopping_s", [2, 1000])
def test_a_switch_waits_for_a_job_before_the_fence_and_no_longer_than_its_grace(stopping_s):
    assert run_script(partial(switch, stopping_s), Layout()).offences == []


async def drain_for_long(level, world, clients, faults, operator):
    await (website := Jobs(world, stopping_s=0)).run_at("east")
    assert world.state().level == level
    with faults.lagging("blobs", 75):
        await write(clients, FILE)
        moved = await operator.order(Switch("west"), 200)
    await website.run_at("west")
    assert (moved.outcome, moved.seconds > 70, website.gap_s < 3) == ("done", True, True)
    assert moved.write_pause_seconds == pytest.approx(website.gap_s, abs=0.4)


@pytest.mark.parametrize("level", [1, LEVEL])
def test_a_website_runs_until_the_drain_has_ended_and_its_gap_is_the_pause(monkeypatch, level):
    monkeypatch.setattr(election, "LEVEL", level)
    assert run_script(partial(drain_for_long, level), Layout()).offences == []


async def stop_a_slow_worker_beside_a_website(max_pause_s, world, clients, faults, operator):
    worker = Jobs(world, stopping_s=25, grace_s=30)
    await (website := Jobs(world, stopping_s=0, name="website")).run_at("east")
    await worker.run_at("east")
    load = asyncio.create_task(clients.run())
    moved = await operator.order(Switch("west", max_pause_s))
    load.cancel()
    assert (moved.outcome, website[-1].site) == (("done", "west") if max_pause_s == 60 else ("aborted", "east"))
    assert len(website) == 2
    assert moved.write_pause_seconds == pytest.approx(website.gap_s, abs=0.5)
    assert website.gap_s < min(max_pause_s, 28)


@pytest.mark.parametrize("max_pause_s", [5, 20, 60])
def test_a_slow_worker_keeps_a_website_down_for_no_longer_than_the_limit(max_pause_s):
    assert run_script(partial(stop_a_slow_worker_beside_a_website, max_pause_s), Layout()).offences == []


async def lose_the_website(how, world, clients, faults, operator):
    await (jobs := Jobs(world, stopping_s=100 if how == "it is slow to exit" else 0, grace_s=120)).run_at("east")
    jobs.crashes_at = "west" if how == "it crashes at the new site" else None
    with faults.lagging("blobs", 20 if how == "its runner dies in the drain" else 0):
        await write(clients, FILE)
        order = asyncio.create_task(operator.order(Switch("west", 10), 100))
        if how == "its runner dies in the drain":
            await asyncio.sleep(3)
            world.loop.after(0, world.process("west-web-0"), jobs.runners["west"]._tasks.cancel)
        moved = await order
    assert (moved.outcome, jobs[-1].site) == ("aborted", "east"), moved.reason
    assert moved.write_pause_seconds == pytest.approx(jobs[-1].start - jobs[0].asked_at, abs=3)
    if how == "it is slow to exit":
        assert moved.write_pause_seconds == pytest.approx(jobs[-1].start - jobs[0].asked_at, abs=0.5)
        assert moved.write_pause_seconds < 10
    jobs.crashes_at, jobs.stopping_s = None, 0
    if how == "its runner dies in the drain":
        Jobs(world, ["west"])


@pytest.mark.parametrize("how", ["it is slow to exit", "it crashes at the new site", "its runner dies in the drain"])
def test_a_website_that_cannot_move_is_back_at_the_old_site(how):
    assert run_script(partial(lose_the_website, how), Layout()).offences == []


async def lose_the_controller_as_the_job_stops(crashes, away_s, world, clients, faults, operator):
    await (jobs := Jobs(world, stopping_s=0.5)).run_at("east")
    jobs.crashes_at = "west" if crashes else None
    order = asyncio.create_task(operator.order(Switch("west"), 100))
    await until(lambda: jobs[0].asked)
    world.kill("west-controller-0")
    await until(lambda: jobs[-1].site == "west")
    await asyncio.sleep(away_s)
    world.start("west-controller-0")
    await order
    await asyncio.sleep(60)
    history = await world.ask("west-controller-0", world.services["west-controller-0"].history(5), 5)
    [moved] = [one for one in history if isinstance(one.order, Switch) and not one.part_of]
    jobs.crashes_at = None
    assert (moved.outcome, jobs[-1].site) == (("aborted", "east") if crashes else ("done", "west")), moved.reason
    assert moved.write_pause_seconds == pytest.approx(jobs[-1].start - jobs[0].asked_at, abs=3 if crashes else 0.5)


@pytest.mark.parametrize("away_s", [0, 20])
def test_no_switch_is_done_to_a_crashing_job_though_its_controller_restarts(away_s):
    assert run_script(partial(lose_the_controller_as_the_job_stops, True, away_s), Layout()).offences == []


@pytest.mark.parametrize("away_s", [0, 20])
def test_a_controller_that_comes_late_reports_the_whole_gap_of_a_healthy_job(away_s):
    assert run_script(partial(lose_the_controller_as_the_job_stops, False, away_s), Layout()).offences == []


async def lose_a_part_of_the_old_site(part, down_s, world, clients, faults, operator):
    await (jobs := Jobs(world, stopping_s=0.5)).run_at("east")
    order = asyncio.create_task(operator.order(Switch("west"), 100))
    await until(lambda: jobs[0].asked)
    with contextlib.ExitStack() as outage:
        if part == "database":
            outage.enter_context(faults._down(faults._servers("east", "rows")))
        for name in world.named("east", part):
            world.kill(name)
            outage.callback(world.start, name)
        await asyncio.sleep(down_s)
    moved = await order
    assert moved.outcome == ("aborted" if down_s < 60 else "needs_attention"), moved.reason
    assert min(down_s, 59) <= moved.write_pause_seconds < down_s + 4
    assert down_s < 60 or "east takes no writes yet" in moved.reason


@pytest.mark.parametrize(("part", "down_s"), [("scribe", 25), ("database", 25), ("scribe", 70)])
def test_the_pause_of_an_aborted_switch_lasts_until_the_old_site_s_jobs_can_write(part, down_s):
    assert run_script(partial(lose_a_part_of_the_old_site, part, down_s), Layout()).offences == []


async def stop_every_runner(world, clients, faults, operator):
    await (jobs := Jobs(world)).run_at("east")
    for site, runner in jobs.runners.items():
        world.loop.after(0, world.process(f"{site}-web-0"), runner._tasks.cancel)
        world.loop.after(0, world.process(f"{site}-web-0"), runner._keepers.stop)
    assert (await operator.order(Switch("west"))).outcome == "done"


def test_a_job_whose_runners_have_all_just_ended_holds_no_switch_back():
    assert run_script(stop_every_runner, Layout()).offences == []


async def start_slowly(is_healthy, world, clients, faults, operator):
    """The application takes 8 s to start, or never does."""
    hooks._await_health = lambda *_: asyncio.sleep(8, (is_healthy, ""))
    world.config.hooks["up"] = Hook(["after"], ["switch"], health={"west": Secret("http://west")}, timeout_s=20)
    await (jobs := Jobs(world, stopping_s=0)).run_at("east")
    moved = await operator.order(Switch("west"))
    world.config.hooks.clear()
    assert moved.outcome == ("done" if is_healthy else "needs_attention")
    assert moved.write_pause_seconds == pytest.approx(jobs.gap_s + 2 + 8, abs=0.5)  # Hooks follow the job's first 2 s.


@pytest.mark.parametrize("is_healthy", [True, False])
def test_the_pause_lasts_until_a_health_hook_has_passed(is_healthy):
    assert run_script(partial(start_slowly, is_healthy), Layout()).offences == []


async def stop_nothing(order, world, clients, faults, operator):
    await (jobs := Jobs(world)).run_at("east")
    with faults.lagging("blobs", 60 if order.max_pause_s == 60 else 0):
        await write(clients, FILE)
        moved = await operator.order(order)
    assert (moved.outcome, moved.write_pause_seconds, jobs[0].asked) == ("aborted", 0, False)


@pytest.mark.parametrize("order", [Switch("west", drain_timeout_s=20), Switch("west", max_pause_s=2)])
def test_a_switch_that_cannot_fence_stops_no_job(order):
    assert run_script(partial(stop_nothing, order), Layout()).offences == []


async def stop_early(world, clients, faults, operator):
    """The backlog stays large for as long as the job runs."""
    await (jobs := Jobs(world)).run_at("east")
    approach.is_backlog_small = lambda *_, **__: jobs[0].asked
    moved = await operator.order(Switch("west", drain_timeout_s=30))
    assert (moved.outcome, moved.seconds > 15, moved.write_pause_seconds < 5) == ("done", True, True)


def test_jobs_are_stopped_before_the_drain_ends_if_it_cannot_end_beside_them():
    assert run_script(stop_early, Layout()).offences == []


async def abort(how, world, clients, faults, operator):
    await (jobs := Jobs(world, stopping_s=0 if how == "its job does not start" else 2)).run_at("east")
    order = asyncio.create_task(operator.order(Switch("west", max_pause_s=20)))
    await until(lambda: jobs[0].asked)
    with contextlib.ExitStack() as stack:
        if how == "the new site is lost":
            stack.enter_context(faults.stopped("west"))
        elif how == "the drain takes too long":
            stack.enter_context(faults.lagging("blobs", 60))
            await write(clients, FILE)
        else:
            stack.enter_context(mock.patch.object(jobs.runners["west"], "_may_start", return_value=False))
        await until(lambda: jobs[0].end < world.loop.now)
        await jobs.run_at("east")
    assert (await order).outcome == "aborted"
    assert ([job.site for job in jobs], jobs.gap_s < 20) == (["east", "east"], True)
    if how == "the new site is lost":  # Its runner was lost with it.
        await until(lambda: "west-web-0" in world.services)
        Jobs(world, ["west"])


@pytest.mark.parametrize("how", ["the drain takes too long", "the new site is lost", "its job does not start"])
def test_a_job_starts_again_after_a_switch_that_fails(how):
    assert run_script(partial(abort, how), Layout()).offences == []


async def fail_over(how, world, clients, faults, operator):
    await (jobs := Jobs(world, dying_s=2 if how == "healthy" else 0)).run_at("east")
    await asyncio.sleep(3)
    with contextlib.ExitStack() as stack:
        if how == "cut off":
            stack.enter_context(faults.isolated("east"))
        elif how == "frozen":
            world.loop.pause(runner := world.process("east-web-0"))
            stack.callback(world.loop.resume, runner)
        assert (await operator.order(Failover("west"))).writer == "west"
        await jobs.run_at("west")
    await asyncio.sleep(5)
    assert [job.site for job in jobs] == ["east", "west"]


@pytest.mark.parametrize(
    ("how", "witness"), [("cut off", True), ("frozen", True), ("frozen", False), ("healthy", False)]
)
def test_after_a_failover_a_job_starts_only_once_the_old_one_has_ended(how, witness):
    assert run_script(partial(fail_over, how), Layout(witness=witness)).offences == []


async def rehearse_with_no_runner_at_the_standby(world, clients, faults, operator):
    await Jobs(world, ["east"]).run_at("east")
    for accepts, outcome in [(False, "refused"), (True, "needs_attention")]:
        rehearsal = await operator.order(Rehearse("west", accept_untried=accepts))
        assert (rehearsal.outcome, "run --site west" in rehearsal.reason) == (outcome, True)
    world.kill("east-web-0")
    world.start("east-web-0")
    await asyncio.sleep(10)


def test_a_rehearsal_fails_if_no_job_would_take_over():
    assert run_script(rehearse_with_no_runner_at_the_standby, Layout()).offences == []


async def abort_while_a_job_is_slow_to_stop(world, clients, faults, operator):
    await (quick := Jobs(world, stopping_s=0)).run_at("east")
    await (slow := Jobs(world, stopping_s=60, name="slow", grace_s=60)).run_at("east")
    order = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: quick[0].end < world.loop.now)
    assert (await operator.order(Abort())).outcome == "done"
    await quick.run_at("east")
    assert (await order).outcome == "aborted"
    slow.stopping_s = 0  # Or no later switch could end.


async def lose_the_controller_during_the_drain(world, clients, faults, operator):
    await (jobs := Jobs(world)).run_at("east")
    with faults.lagging("blobs", 15):
        await write(clients, FILE)
        order = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(5)
        world.kill("west-controller-0")
        await jobs.run_at("west")
        assert (jobs[0].asked, jobs.gap_s < 3) == (True, True)
    world.start("west-controller-0")
    await order
    assert [job.site for job in jobs] == ["east", "west"]


async def lose_the_controller_once_the_jobs_have_stopped(world, clients, faults, operator):
    await (jobs := Jobs(world)).run_at("east")
    order = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: jobs[0].asked)
    with faults.lagging("blobs", 15):  # The drain now outlasts the job, and the controller.
        await write(clients, FILE)
        await until(lambda: jobs[0].end + 2 < world.loop.now)
        world.kill("west-controller-0")
        await jobs.run_at("west")
    world.start("west-controller-0")
    await order
    assert ([job.site for job in jobs], jobs.gap_s > 10) == (["east", "west"], True)


@pytest.mark.parametrize(
    "script",
    [
        abort_while_a_job_is_slow_to_stop,
        lose_the_controller_during_the_drain,
        lose_the_controller_once_the_jobs_have_stopped,
    ],
)
def test_jobs_stay_stopped_for_just_as_long_as_their_switch_runs(script):
    assert run_script(script, Layout()).offences == []


async def finish_an_upgrade(world, clients, faults, operator):
    """Every node and guard has the next release."""
    upgrade.LEVEL = introspection.LEVEL = LEVEL + 1
    await Jobs(world).run_at("east")
    await asyncio.sleep(5)
    refusal = await operator.order(Upgrade(dry_run=True))
    assert (refusal.outcome, "`run` of worker at east, `run` of worker at west" in refusal.reason) == ("refused", True)
    runners.LEVEL = LEVEL + 1
    await asyncio.sleep(3)
    assert (await operator.order(Upgrade(dry_run=True))).outcome == "done"


def test_an_upgrade_is_not_finished_beside_a_runner_of_the_old_release():
    assert run_script(finish_an_upgrade, Layout()).offences == []


async def delete_a_row_beneath_a_job(world, clients, faults, operator):
    """Whether the job that could read the row has given way to a new one."""
    rows = world.storage.sites["west"].rows[0]
    assert (await transact(world, "east-web-0", [ROW[1]])).outcome == "acknowledged"
    async with missed_by_west(faults, operator):
        assert (await transact(world, "east-web-0", [ROW[1]], deletes=1)).outcome == "acknowledged"
    await (jobs := Jobs(world, ["west"])).run_at("west")
    assert not rows.head(ROW).deleted
    await rejoin(operator)
    assert rows.head(ROW).deleted
    await asyncio.sleep(4 * GRACE_S)
    await jobs.run_at("west")
    is_restarted = len(jobs) > 1
    Jobs(world, ["east"])  # Or no later switch could end.
    return is_restarted


def test_a_job_is_restarted_once_a_rejoin_has_deleted_a_row_that_it_may_have_in_memory():
    assert holds(delete_a_row_beneath_a_job, Layout())


async def rejoin_beside_a_job(missed, world, clients, faults, operator):
    assert (await transact(world, "east-web-0", [ROW[1]])).outcome == "acknowledged"
    async with missed_by_west(faults, operator):
        assert (
            await transact(world, "east-web-0", [ROW[1]], deletes=int(missed == "a delete"))
        ).outcome == "acknowledged"
    await (jobs := Jobs(world, ["west"])).run_at("west")
    await rejoin(operator)
    await asyncio.sleep(4 * GRACE_S)
    await jobs.run_at("west")
    assert [job.asked for job in jobs] == [True] * (missed == "a delete") + [False]
    Jobs(world, ["east"])


@pytest.mark.parametrize("missed", ["a delete", "an edit"])
def test_a_rejoin_stops_a_job_gently_and_once_and_only_for_a_delete(missed):
    assert run_script(partial(rejoin_beside_a_job, missed), Layout()).offences == []
