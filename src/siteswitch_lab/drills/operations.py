"""Operations whose command or controller dies, and operations that race."""

import itertools
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from siteswitch_lab.drills.base import cut_off, expect_writes, stall, switch_under_load, unstall
from siteswitch_lab.judge.pauses import Pauses
from siteswitch_lab.judge.record import Step
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.link.conditions import COPIED_STORES

# From when `status` first shows the operation. Together they fall in each of its steps.
SWITCH_DELAYS = (0, 0.1, 0.2, 0.3, 0.45, 0.6)
EMERGENCY_DELAYS = (0, 0.2, 0.5, 1.0)
FAULTS = (("kill", "start"), ("pause", "resume"))


def _strike(trial: Trial, delay: float, fault: str, cure: str, *words: str) -> Step:
    """Run a command, and stop the controller that carries it out until the command has returned."""
    with ThreadPoolExecutor(1) as background:
        command = background.submit(trial.command, *words)
        operation = trial.wait_for_operation(command.done)
        time.sleep(delay)
        if operation is None:
            return command.result()
        trial.fault(fault, operation["controller"])
        step = command.result()
    if words[0] == "switch":
        expect_writes(trial, f"without {operation['controller']}")
    trial.fault(cure, operation["controller"])
    return step


def orphaned_switches(trial: Trial) -> None:
    """The controller is killed, or frozen, at each step of a switch."""
    with trial.load():
        for fault, cure in FAULTS:
            for delay in SWITCH_DELAYS:
                time.sleep(2)
                step = _strike(trial, delay, fault, cure, "switch", "--to", trial.standby)
                time.sleep(1)
                trial.settle()
                told = step.result.get("outcome") == "unknown" or step.result.get("writer") == trial.writer
                trial.expect(told, "the site that the switch named is the one that writes", step.result.get("reason"))


def _strand_writes(trial: Trial) -> None:
    time.sleep(2)
    stall(trial, *COPIED_STORES)
    time.sleep(3)
    cut_off(trial, trial.writer)


def _let_back(trial: Trial) -> None:
    unstall(trial, *COPIED_STORES)
    trial.fault("heal")


def orphaned_repairs(trial: Trial) -> None:
    """The controller is killed, or frozen, at each step of a failover, a reconcile and a rejoin."""
    with trial.load():
        for number, delay in enumerate(EMERGENCY_DELAYS * 2):
            fault, cure = FAULTS[number // len(EMERGENCY_DELAYS)]
            old, new = trial.writer, trial.standby
            _strand_writes(trial)
            _strike(trial, delay, fault, cure, "failover", "--to", new, "--via", new)
            trial.survey(trial.failover(again_to=new))
            _strike(trial, delay / 5, fault, cure, "reconcile", "--via", new)
            _let_back(trial)
            _strike(trial, delay * 6, fault, cure, "rejoin", "--site", old)
            trial.rejoin()
            trial.settle()
    switch_under_load(trial)


def _abandon(trial: Trial, delay: float, stop: signal.Signals, *words: str) -> None:
    """Stop the command once its operation has run that long, and leave the operation to end by itself."""
    command = [sys.executable, "-m", "siteswitch", "-c", trial.info["config"], *words, "--yes"]
    start = trial.now()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            trial.wait_for_operation(lambda: process.poll() is not None)
            time.sleep(delay)
            process.send_signal(stop)
            ended = trial.wait_until(lambda: trial.status().get("operation", True) is None, RECOVERY_SECONDS)
            trial.expect(ended, f"`{words[0]}` ends without its command")
        finally:
            process.kill()
    # To the checker, it is a command that lost contact.
    trial.note(Step("command", words[0], list(words[1:]), start, trial.now(), 6, {"outcome": "unknown"}))


def orphaned_commands(trial: Trial) -> None:
    """The operator's command is killed, or frozen, at each step of a switch, a failover, a rejoin and a reconcile."""
    stops = itertools.cycle((signal.SIGKILL, signal.SIGSTOP))
    with trial.load():
        time.sleep(2)
        began = trial.now()
        for delay in sorted(SWITCH_DELAYS * 2):
            to = trial.standby
            _abandon(trial, delay, next(stops), "switch", "--to", to)
            trial.expect(trial.status().get("writer") == to, f"the switch to {to} is carried through")
            trial.require(trial.command("switch", "--to", to), "done")
            time.sleep(1)
        ended = trial.now()
        for delay in EMERGENCY_DELAYS:
            old, new, stop = trial.writer, trial.standby, next(stops)
            _strand_writes(trial)
            _abandon(trial, delay, stop, "failover", "--to", new, "--via", new)
            trial.survey(trial.failover(again_to=new))
            _abandon(trial, delay / 5, stop, "reconcile", "--via", new)
            _let_back(trial)
            _abandon(trial, delay * 3, stop, "rejoin", "--site", old)
            trial.rejoin()
            trial.settle()
    pause = Pauses(trial.calls()).worst_kind((began, ended))
    trial.expect(pause < 10, f"no switch without its command pauses writes for 10 s: the longest was {pause} s")
    switch_under_load(trial)


def _at_once(trial: Trial, *commands: tuple[str, ...]) -> list[Step]:
    with ThreadPoolExecutor(len(commands)) as background:
        steps = list(background.map(lambda words: trial.command(*words), commands))
    outcomes = [step.result.get("outcome") for step in steps]
    trial.expect("done" in outcomes and {*outcomes} <= {"done", "refused", "aborted"}, "one of them is done", outcomes)
    return steps


def racing_operators(trial: Trial) -> None:
    """Two operators act at once, from both sites, with the same order and with opposed ones."""
    sites = list(trial.target.urls)
    with trial.load():
        for targets in [sites, sites[::-1]] * 2 + [[site, site] for site in sites * 2]:
            time.sleep(2)
            steps = _at_once(
                trial, *(("switch", "--to", to, "--via", via) for to, via in zip(targets, sites, strict=True))
            )
            trial.settle()
            last = max((step for step in steps if step.result.get("epoch")), key=lambda step: step.result["epoch"])
            trial.expect(last.result["writer"] == trial.writer, "the latest epoch that they named is the writer's")
        old, new = trial.writer, trial.standby
        _strand_writes(trial)
        _at_once(trial, *[("failover", "--to", new, "--via", new)] * 2)
        trial.survey(trial.failover(again_to=new))
        _let_back(trial)
        _at_once(trial, *(("rejoin", "--site", old, "--via", via) for via in sites))
        trial.rejoin()
        _at_once(trial, *(("reconcile", "--via", via) for via in sites))
        trial.settle()
