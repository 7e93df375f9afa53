"""`siteswitch bench`."""

import click

from siteswitch_lab.bench.adopt import adopt
from siteswitch_lab.bench.armed import armed
from siteswitch_lab.bench.away import away
from siteswitch_lab.bench.behind import behind, crowded_link
from siteswitch_lab.bench.blobs import blobs
from siteswitch_lab.bench.carried import carried
from siteswitch_lab.bench.cell import cell
from siteswitch_lab.bench.centre import centre
from siteswitch_lab.bench.commands import commands
from siteswitch_lab.bench.commits import commits
from siteswitch_lab.bench.death import death
from siteswitch_lab.bench.emergency import emergency
from siteswitch_lab.bench.fleet import fleet
from siteswitch_lab.bench.gateway import gateway
from siteswitch_lab.bench.guard import guard
from siteswitch_lab.bench.holders import holders
from siteswitch_lab.bench.journal import journal
from siteswitch_lab.bench.large_writes import lagging_rejoin, large_files, large_pages
from siteswitch_lab.bench.pause import pause
from siteswitch_lab.bench.reads import reads
from siteswitch_lab.bench.report import report
from siteswitch_lab.bench.scale import scale
from siteswitch_lab.bench.sizes import sizes
from siteswitch_lab.bench.steady import steady

_ALL = [
    adopt,
    armed,
    away,
    behind,
    blobs,
    carried,
    cell,
    centre,
    commands,
    commits,
    crowded_link,
    death,
    emergency,
    fleet,
    gateway,
    guard,
    holders,
    journal,
    lagging_rejoin,
    large_files,
    large_pages,
    pause,
    reads,
    report,
    scale,
    sizes,
    steady,
]
bench = click.Group("bench", _ALL, help="Measure a lab, checking every answer.")
