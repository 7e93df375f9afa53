"""What one cell costs the site that writes, when that site takes the cell's whole share of the load."""

from collections.abc import Iterator
from pathlib import Path

import click
import tomli_w
from rich.console import Console

from siteswitch_lab.judge import options, runs, words
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale import loopback, results
from siteswitch_lab.scale.course import Course, conduct
from siteswitch_lab.scale.power import Loopback
from siteswitch_lab.scale.steps import SKEWS

_WRITER = SITES[0]
_OF_A_CELL = ("web", "blobs", "content", "rows", "auditor", "cache")


def _inventory(hosts: Iterator[str]) -> str:
    front, central = ["web", "web", "web", "cache", "auditor", "rows"], ["keeper", "scribe", "controller", "relay"]
    stores = [["blobs", "rows"], ["blobs", "content"], ["blobs"]]
    listed = [{"names": [next(hosts)], "place": "witness", "roles": ["keeper"]}]
    listed += [
        {"names": [next(hosts)], "place": site, "roles": [*roles, "meter"]}
        for site in SITES
        for roles in (front + ["reader"] * 3 * (site == _WRITER), *stores, central)
    ]
    data = {"pages": 40_000, "media": 150_000, "pages_list_files": True, "memory_mib": {"web": 600}}
    return tomli_w.dumps({"format": 1, "cells": True, "bucket_per_shard": True, **data, "hosts": listed})


@click.command()
@click.option("--reads", type=Finite(10, 1_000_000), default=10_000, show_default=True, help="A second.")
@options.rate(50)
@click.option("--steady-s", type=Finite(3, 600), default=15, show_default=True, help="At each skew of the reads.")
@options.runs_folder
@options.as_json
def cell(reads: float, rate: float, steady_s: float, runs_folder: Path, as_json: bool) -> None:
    """Measure the cores of one cell at the writer, on loopback addresses with no delay between them.

    It has 40,000 pages and 150,000 files. The figures are of Zipf 0.8, which follows a warm-up and Zipf 1.0.
    """
    course = Course(rate, ("steady",), reads, reads_at=_WRITER, steady_s=steady_s)
    with options.inconclusive_on_error(as_json=as_json):
        with loopback.machines(_inventory) as (scratch, plan):
            (power := Loopback(scratch)).switch("on", sorted({node.host for node in plan.nodes}))
            conduct(Lab(scratch / str(plan.here)), record := runs.new_folder(runs_folder, "bench-cell"), course, power)
        judged = runs.judge_folder(record)
    phases = results.figures(record, judged.record)["phases"]
    figures = {}
    if steady := phases.get(f"steady_{SKEWS[-1]}"):
        cores = {role: steady["usage"][f"{_WRITER} {role}"]["cores"] for role in _OF_A_CELL}
        figures = {f"reads_{name}": steady["reads"].get(name) for name in ("per_second", "errors", "p50_ms", "p99_ms")}
        figures |= {"cores_by_role": cores, "cell_cores": round(sum(cores.values()), 2)}
    result = judged.summary() | {"phases": phases} | figures
    runs.save(record / "result.json", result)
    console = Console(stderr=as_json, markup=False, highlight=False)
    words.show_verdicts(console, judged.verdicts)
    console.print("", *(f"{name}: {value}" for name, value in figures.items()), sep="\n")
    options.finish(result, as_json=as_json)
