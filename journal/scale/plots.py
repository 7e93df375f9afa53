"""Draws 162-machines.png from figures.json. It needs matplotlib."""

import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
ROLES = ["web", "content", "rows", "blobs", "auditor", "relay", "keeper", "cache", "scribe", "controller"]
figures = json.loads((HERE / "figures.json").read_text())
figure, panels = plt.subplot_mosaic("abc;def", figsize=(14, 8), layout="constrained")

for panel, axis, label in (("a", "keys", "Keys, on one machine"), ("b", "machines", "Machines")):
    sizes, runs, plot = list(map(int, figures[axis])), figures[axis].values(), panels[panel]
    plot.plot(sizes, [run["report"] for run in runs], "o-", label="Complete report")
    plot.plot(sizes, [run["open"] for run in runs], "s-", label="Failover to open writes")
    plot.plot(sizes, [max(run["pauses"]) for run in runs], "^-", label="Planned pause, worst of 5")
    plot.plot(sizes, [median(run["pauses"]) for run in runs], "v-", label="Planned pause, median")
    plot.set(xlabel=label, ylabel="Seconds", ylim=(0, None))
panels["a"].set(xscale="log", ylim=(0, 2), title="The same load and loss")
panels["b"].set(xticks=[26, 162], title="10 times the pages, 8 times the load and loss")

for number, (machines, run) in enumerate(figures["machines"].items()):
    name, colour = f"{machines} machines, {run['pages'] // 10**6} million pages", f"C{number}"
    for panel, reads in (("c", "reads_alone"), ("f", "reads_with_writes")):
        panels[panel].plot(*zip(*run[reads], strict=True), "o", color=colour, label=name)
    rows, usage = [row + 0.4 * number - 0.2 for row in range(len(ROLES))], [run["usage"][f"east {r}"] for r in ROLES]
    panels["d"].barh(rows, [role["cores"] for role in usage], 0.4, color=colour, label=name)
    panels["e"].barh(rows, [role["most_mib"] for role in usage], 0.4, color=colour, label=name)
for panel, title in (("c", "Reads alone"), ("f", "Reads beside 250 and 2,000 writes a second")):
    panels[panel].axhline(50, color="grey", linestyle=":", label="Target")
    panels[panel].set(title=title, xlabel="Reads served a second", ylabel="p99, ms", yscale="log", xlim=(0, None))
for panel, title in (("d", "Cores of each role, at the writing site"), ("e", "MiB of each role's largest node")):
    panels[panel].set(title=title, yticks=range(len(ROLES)), yticklabels=ROLES, ylim=(len(ROLES), -1))
for plot in panels.values():
    plot.legend(fontsize=8, loc="center right" if plot is panels["d"] else "best")
figure.savefig(HERE / "162-machines.png", dpi=90)
