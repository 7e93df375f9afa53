"""Makes an earlier commit's `bench steady` count CPU time as today's does. Run it in that commit's checkout."""
# ruff: noqa: E501

from pathlib import Path

path = Path("src/siteswitch_lab/bench/steady.py")
text = path.read_text()
for old, new in {
    "from siteswitch_lab.drills": "from siteswitch_lab.bench.usage import cpu_seconds\nfrom siteswitch_lab.drills",
    "@benchmark\n": '''def _cpu_by_role(trial: Trial) -> Counter[str]:
    """In microseconds, of every node at every place. The link and the clients do not count."""
    used = Counter[str]()
    for node in trial.lab.nodes():
        if pid := trial.lab.pid(node.name):
            used[node.role] += round(1e6 * cpu_seconds(pid))
    return used


@benchmark
''',
    "            start, before = trial.now(), _stage_counts(trial)\n": (
        "            start, before, used = trial.now(), _stage_counts(trial), _cpu_by_role(trial)\n"
    ),
    "            stages = _stage": "            end, used = trial.now(), _cpu_by_role(trial) - used\n            stages = _stage",
    '        return {"latency_ms": latency_by_kind_ms(writes), "stages_ms": stages, **counts}': """        sent = sum(call.start < end for call in writes)
        cpu = {role: round(us / 1000 / sent, 2) for role, us in (("all", used.total()), *used.items())}
        return {"latency_ms": latency_by_kind_ms(writes), "stages_ms": stages, "cpu_ms_per_write": cpu, **counts}""",
}.items():
    assert old in text, old
    text = text.replace(old, new, 1)
path.write_text(text)
