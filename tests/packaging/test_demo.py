import json

import pytest

pytestmark = pytest.mark.unrepaired


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_the_demo_runs_outside_the_checkout(source, wheel, repository, install, run, tmp_path):
    programs = install(f"{wheel}[lab]" if source == "wheel" else f"siteswitch[lab] @ git+file://localhost{repository}")
    assert json.loads(run(programs / "siteswitch", "demo", "--rate", "50", "--json", cwd=tmp_path))["verdict"] == "pass"
