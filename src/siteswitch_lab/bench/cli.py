"""`siteswitch bench`."""

import click

from siteswitch_lab.bench.emergency import emergency
from siteswitch_lab.bench.pause import pause

bench = click.Group("bench", [pause, emergency], help="Measure a lab under load, checking every answer.")
