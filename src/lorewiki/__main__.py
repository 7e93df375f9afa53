"""One Lorewiki web process."""

from functools import partial
from pathlib import Path

import click

from lorewiki.app import Lorewiki
from siteswitch.guard import ConfigError, InvalidRequest, Share, http, load_config


@click.command()
@click.option("-c", "--config", "path", type=Path, required=True, help="The siteswitch configuration file.")
@click.option("--site", required=True, help="The site that this process runs in.")
@click.option("--listen", "address", required=True, metavar="HOST:PORT", help="Where to serve HTTP.")
@click.option("--held-mib", type=click.IntRange(0), default=256, show_default=True, help="For finished responses.")
@click.option("--cell", type=click.IntRange(0), help="Hold this shard's pages before saying ready. It counts from 0.")
@click.option("--member", type=click.IntRange(0), default=0, help="Which of the cell's web processes this is, from 0.")
@click.option("--members", type=click.IntRange(1), default=1, help="How many web processes the cell has.")
def main(path: Path, site: str, address: str, held_mib: int, cell: int | None, member: int, members: int) -> None:
    """Serve Lorewiki, the reference website."""
    if cell is None and (member, members) != (0, 1):
        raise click.UsageError("--member and --members need --cell.")
    try:
        front = partial(Lorewiki, share=None if cell is None else Share(cell, member, members))
        http.run(load_config(path), site, front, address, held_bytes=held_mib << 20)
    except (ConfigError, InvalidRequest) as error:
        raise click.UsageError(str(error)) from error


if __name__ == "__main__":
    main()
