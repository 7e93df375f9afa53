import pytest

from siteswitch_lab.drills.catalog import DRILLS
from siteswitch_lab.simulation.layout import ALL, MIXED
from siteswitch_lab.simulation.run import LOSS_PATH, run_seeds

pytestmark = pytest.mark.bare

PREVENTED_BY_CARRYING = (
    "a lost write",
    "stranded writes both to replay and to keep as conflicts",
    "stranded edits and deletes",
    "twenty writes that exist only at the old site",
    "rows whose bodies are gone for good",
    "fifty rows that arrived without their bodies",
)


@pytest.mark.long
@pytest.mark.parametrize("name", [drill.name for drill in DRILLS if drill.name != "famished-content"])
@pytest.mark.parametrize("flags", [(), ("--repair",)], ids=["no repair", "repair at once"])
def test_the_drill_passes(judged, name, flags):
    judged("drill", name, *flags)


@pytest.mark.long
@pytest.mark.parametrize("name", [drill.name for drill in DRILLS if drill.name != "famished-content"])
def test_the_drill_passes_with_its_pages_carried(siteswitch, tmp_path, name):
    """Its files stay bare. It must bring about all of its scenario but the losses that carrying prevents."""
    _, result = siteswitch("drill", name, "--repair", "--carry-bytes", "8192", "--runs", str(tmp_path))
    left = [promise for promise in result["promises"] if promise["verdict"] in ("fail", "inconclusive")]
    assert {(one["name"], one["verdict"]) for one in left} <= {("scenario", "inconclusive")}, left
    assert all(doubt.endswith(PREVENTED_BY_CARRYING) for one in left for doubt in one["doubts"]), left


@pytest.mark.long
@pytest.mark.parametrize("name", [drill.name for drill in DRILLS if drill.name != "famished-content"])
def test_the_drill_passes_when_the_journal_replicates(judged, name):
    judged("drill", name, "--replication", "journal")


@pytest.mark.long
def test_the_auditors_catch_up_beside_writes_on_an_eighth_of_a_core(siteswitch, tmp_path):
    _, result = siteswitch("drill", "famished-content", "--runs", str(tmp_path))
    left = {promise["name"] for promise in result["promises"] if promise["verdict"] in ("fail", "inconclusive")}
    assert left <= {"scenario"}, result
    if left:
        pytest.xfail("journal/bugs/auditors-starve-a-weak-store.md")


@pytest.mark.long
@pytest.mark.parametrize("load", ["rough", "heavy"])
@pytest.mark.parametrize("name", ["dangling-rows", "long-partition", "interrupted-rejoin", "random"])
def test_the_drill_passes_under_real_traffic(judged, name, load):
    judged("drill", name, "--load", load)


@pytest.mark.long
@pytest.mark.parametrize("seed", [202, 204, 211, 1027, 1064, 1096, 2027])
def test_a_seed_that_once_failed_passes(judged, seed):
    judged("drill", "random", "--seed", str(seed))


@pytest.mark.long
@pytest.mark.parametrize("seed", [7091, 7116, 7138, 7154, 7177])
def test_a_crowded_seed_that_once_failed_passes(judged, seed):
    judged("drill", "random", "--hot", "--seed", str(seed))


@pytest.mark.long
def test_a_rolling_restart_fails_no_write_where_scribes_have_spares(judged):
    judged("drill", "rolling-restart", "--size", "ha")


@pytest.mark.long
@pytest.mark.parametrize("seed", LOSS_PATH)
@pytest.mark.parametrize("way", [{"repair": True}, {"carry_bytes": MIXED}], ids=["repair at once", "carried"])
def test_the_simulated_seeds_of_the_loss_path_hold_the_other_ways_too(seed, way):
    [outcome] = run_seeds([seed], **way)
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.long
@pytest.mark.parametrize(("seed", "carry_bytes"), [(60931, ALL), (60859, MIXED)])
def test_a_carrying_seed_that_once_failed_passes(seed, carry_bytes):
    [outcome] = run_seeds([seed], carry_bytes=carry_bytes)
    assert not outcome.offences, outcome.offences[0]


@pytest.mark.long
@pytest.mark.parametrize(
    ("seed", "carry_bytes", "lose_data"),
    [(60820, MIXED, True), (60937, ALL, True)],
)
def test_a_seed_that_once_left_no_tombstone_passes(seed, carry_bytes, lose_data):
    [outcome] = run_seeds([seed], carry_bytes=carry_bytes, lose_data=lose_data)
    assert not outcome.offences, outcome.offences[0]
