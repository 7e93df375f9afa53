from siteswitch_lab.drills import nodes

MODULE = nodes


def test_the_drill_passes(judged, drill_name):
    judged("drill", drill_name, "--rate", "50")
