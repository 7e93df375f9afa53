"""One Lorewiki web process."""

import asyncio
import gc
import logging
import signal
from pathlib import Path

import click
import uvloop

from lorewiki.app import Lorewiki
from lorewiki.server import listen
from siteswitch.guard import Config, ConfigError, connect, load_config


async def run(config: Config, site: str, host: str, port: int) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with connect(config, site) as guard, listen(Lorewiki(guard, site), host, port):
        logging.info("Lorewiki at %s is listening on %s:%d", site, host, port)
        gc.freeze()  # Full collections would otherwise walk every imported module while requests wait.
        await stop.wait()


@click.command()
@click.option("-c", "--config", "path", type=Path, required=True, help="The siteswitch configuration file.")
@click.option("--site", required=True, help="The site that this process runs in.")
@click.option("--listen", "address", required=True, metavar="HOST:PORT", help="Where to serve HTTP.")
def main(path: Path, site: str, address: str) -> None:
    """Serve Lorewiki, the reference website."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 1 << 16):
        raise click.BadParameter("write it as HOST:PORT", param_hint="--listen")
    try:
        config = load_config(path)
        if site not in config.sites:
            raise click.BadParameter(f"choose one of {', '.join(config.sites)}", param_hint="--site")
        uvloop.run(run(config, site, host.strip("[]"), int(port)))
    except ConfigError as error:
        raise click.UsageError(str(error)) from error
    except OSError as error:
        raise click.ClickException(str(error)) from error


if __name__ == "__main__":
    main()
