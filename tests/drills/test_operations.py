from siteswitch_lab.drills import operations

MODULE = operations


def test_the_drill_passes(judged, drill_name):
    judged("drill", drill_name, "--rate", "50")
