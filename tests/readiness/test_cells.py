import pytest

pytestmark = pytest.mark.bare


def test_a_dead_shard_fails_only_its_own_cells_health(make_lab, operator_of):
    lab = make_lab(content=False, shards=2)
    operator = operator_of(lab)
    lab.kill(*(node.name for node in lab.folder.plan.shard("east", 1)))
    for path in ("/readable", "/writable"):
        operator.until(lambda path=path: operator.http("east", f"{path}?cell=1")[0] == 503)
        assert [operator.http("east", path + cell)[0] for cell in ("?cell=0", "?cell=2", "?cell=x")] == [200, 400, 400]
        assert operator.http("east", path)[0] == 200
    operator.until(lambda: not operator.site("east")["ready"])
    assert all("rows 1" in problem for problem in operator.site("east")["problems"])

    def cells():
        return [(cell["ready"], cell["behind_keys"]) for cell in operator.site("east")["cells"]]

    operator.until(lambda: cells() == [(True, 0), (False, None)])
