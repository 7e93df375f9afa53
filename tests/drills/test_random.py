"""A fixed, quick selection of random drills."""

import pytest

pytestmark = pytest.mark.bare

SEEDS = (1, 2, 3)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_drill_passes(judged, seed):
    result = judged("drill", "random", "--seed", str(seed), "--rate", "50")
    assert result["switches"] + result["failovers"] >= 5
