import itertools
import os
import subprocess
import sys

import pytest

from siteswitch_lab.simulation.layout import ALL, MIXED
from siteswitch_lab.simulation.run import LOSS_PATH, run_bursts, run_seeds


@pytest.mark.parametrize("seed", LOSS_PATH)
def test_the_promises_hold_and_the_sites_recover(seed):
    """To see why a seed fails: python -m siteswitch_lab.simulation --seeds SEED --trace"""
    [outcome] = run_seeds([seed])
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.parametrize("seed", range(200, 250))
def test_they_hold_with_carried_puts(seed):
    """Add `--repair`, with `--carry all` for an odd seed and `--carry some` for an even one."""
    [outcome] = run_seeds([seed], carry_bytes=ALL if seed % 2 else MIXED, repair=True)
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.parametrize("seed", range(250, 260))
def test_they_hold_when_bare_losses_are_repaired_at_once(seed):
    """Add `--repair`."""
    [outcome] = run_seeds([seed], repair=True)
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.parametrize("seed", range(12))
def test_they_hold_when_a_disaster_meets_a_burst_of_resends(seed):
    """Add `--bursts`, with `--carry some` for an odd seed."""
    [outcome] = run_bursts([seed], carry_bytes=MIXED if seed % 2 else 0)
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.parametrize("seed", range(500, 516))
def test_they_hold_when_the_journal_replicates(seed):
    """Add `--replication journal`, or `mixed` from 512 on, with `--carry some` unless four divides the seed."""
    [outcome] = run_seeds([seed], carry_bytes=seed % 4 and MIXED, replication="journal" if seed < 512 else "mixed")
    assert not outcome.offences, outcome.offences[0]


def test_a_seed_replays_exactly_whatever_the_hash_seed():
    command = [sys.executable, "-m", "siteswitch_lab.simulation", "--seeds", "0:4", "--trace"]
    runs = [
        subprocess.Popen(command, env=os.environ | {"PYTHONHASHSEED": hash_seed}, stdout=subprocess.PIPE, text=True)
        for hash_seed in ("1", "2")
    ]
    # The last line says how long it took.
    first, second = (run.communicate()[0].splitlines()[:-1] for run in runs)
    assert [run.returncode for run in runs] == [0, 0]
    assert [(one, other) for one, other in itertools.zip_longest(first, second) if one != other][:1] == []
    assert len(first) > 1000


@pytest.mark.xfail(strict=False, reason="A site keeps a transaction without one of its rows. The cause is unknown.")
def test_transactions_stay_whole_in_a_storm_that_loses_data():
    """Add `--lose-data`. Any change to the product can give the seed another course, so a pass proves no fix."""
    [outcome] = run_seeds([259], lose_data=True)
    assert not outcome.offences, outcome.offences[0]
