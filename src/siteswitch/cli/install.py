"""Commands that set a deployment up and run its nodes."""

from pathlib import Path

import click

from siteswitch.cli.outcome import Failure
from siteswitch.cli.session import Session, complete_site, examples, with_session
from siteswitch.config import Tls
from siteswitch.protocol.operations import MAX_WAIT_S

_SQL = "127.0.0.1:6432"


@click.command(epilog=examples("init --hosts hosts.toml", "init --hosts hosts.toml --out production", "init"))
@click.option(
    "--hosts",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The inventory. Without --out, write a commented one to start from.",
)
@click.option(
    "--out",
    type=click.Path(file_okay=False, path_type=Path),
    help="Write the whole deployment in this folder. Its secrets are kept from one run to the next.",
)
@with_session
def init(session: Session, hosts: Path | None, out: Path | None) -> None:
    """Write a deployment from an inventory, or a commented configuration to start from."""
    if out and not hosts:
        raise click.UsageError("--out needs --hosts.")
    if hosts and out:
        from siteswitch.deployment.writing import write

        result = {"outcome": "done", "config": str(out / "siteswitch.toml"), "machines": write(hosts, out)}
        step = f"Copy each folder of {out / 'machines'} to its machine, and run its `install` there as root."
        session.finish(result, lambda _: f"Wrote {out}. {step}")
    template, path, key = ("inventory.toml", hosts, "hosts") if hosts else ("template.toml", session.path, "config")
    try:
        with path.open("xb") as file:
            file.write(Path(__file__).with_name(template).read_bytes())
    except OSError as error:
        fix = "Add --out DIR to write its deployment." if hosts and hosts.exists() else "Name a new file."
        raise Failure("refused", f"{path}: {error.strerror}. Nothing changed. {fix}") from error
    step = "this again with `--out DIR`" if hosts else "`siteswitch check --offline`"
    session.finish({"outcome": "done", key: str(path)}, lambda _: f"Wrote {path}. Fill it in, then run {step}.")


@click.command(epilog=examples("-c /etc/siteswitch/siteswitch.toml serve east-keeper-1 --data-dir /var/lib/siteswitch"))
@click.argument("name")
@click.option(
    "--data-dir", required=True, type=click.Path(file_okay=False, path_type=Path), help="The node's own folder."
)
@with_session
def serve(session: Session, name: str, data_dir: Path) -> None:
    """Run the keeper, scribe, auditor, controller or relay called NAME."""
    session.config.find(name)
    from siteswitch.node.process import run

    run(session.config, name, data_dir)


@click.command(epilog=examples("guard --site east --listen 127.0.0.1:7500 --plain"))
@click.option("--site", required=True, shell_complete=complete_site, help="The site that this process runs in.")
@click.option("--listen", required=True, metavar="HOST:PORT", help="Where to serve.")
@click.option("--plain", is_flag=True, help="Serve without TLS. Only on a loopback address.")
@click.option("--http", metavar="HOST:PORT", help="Where else to serve /readable, /writable and /metrics, with no TLS.")
@with_session
def guard(session: Session, site: str, listen: str, plain: bool, http: str | None) -> None:
    """Serve the guard over HTTP, for applications in any language."""
    from siteswitch.frontends.http.service import serve

    serve(session.config, session.site("--site", site), listen, plain=plain, probes=http)


@click.command(epilog=examples("gateway --site east --sql 127.0.0.1:6432 --s3 127.0.0.1:9000 --http 127.0.0.1:7600"))
@click.option("--site", required=True, shell_complete=complete_site, help="The site that this process runs in.")
@click.option("--sql", metavar="HOST:PORT", help=f"Where to serve SQL. Without --s3, the default is {_SQL}.")
@click.option("--s3", metavar="HOST:PORT", help="Where to serve S3.")
@click.option("--migrations", metavar="HOST:PORT", help="Where to serve SQL to a migration tool, at the standby.")
@click.option("--http", metavar="HOST:PORT", help="Where to serve /readable, /writable and /metrics.")
@click.option("--cert-file", type=Path, help="Require TLS even on loopback, and use this in place of `tls.cert_file`.")
@click.option("--key-file", type=Path, help="That certificate's key.")
@click.option("--workers", type=click.IntRange(1, 256), default=1, help="Processes that serve SQL. Each uses one core.")
@with_session
def gateway(
    session: Session,
    site: str,
    sql: str | None,
    s3: str | None,
    migrations: str | None,
    http: str | None,
    cert_file: Path | None,
    key_file: Path | None,
    workers: int,
) -> None:
    """Serve the adopted database and the files to an unchanged application, as PostgreSQL and S3 would."""
    if key_file and not cert_file:
        raise click.UsageError("--key-file needs --cert-file.")
    from siteswitch.frontends.gateway.process import Addresses, run

    certificate = Tls(session.config.tls.ca_file, cert_file, key_file) if cert_file else None
    addresses = Addresses(sql or (None if s3 else _SQL), s3, migrations, http)
    if not run(session.config, session.site("--site", site), addresses, certificate, workers if addresses.sql else 1):
        raise click.ClickException("One of the gateway's workers has failed, so the others have stopped.")


@click.command(
    context_settings={"allow_interspersed_args": False},
    epilog=examples("run --site east -- celery -A shop worker", "run --site east --grace-s 120 -- cron -f"),
)
@click.option("--site", required=True, shell_complete=complete_site, help="The site that this process runs in.")
@click.option(
    "--grace-s",
    type=click.FloatRange(0, MAX_WAIT_S),
    default=30,
    metavar="S",
    help="How long a planned switch waits for COMMAND to stop, before it is killed. [default: 30]",
)
@click.argument("command", nargs=-1, required=True)
@with_session
def run(session: Session, site: str, grace_s: float, command: tuple[str, ...]) -> None:
    """Keep COMMAND running while this site is the writer, and stopped otherwise."""
    from siteswitch.jobs import process

    process.run(session.config, session.site("--site", site), list(command), grace_s)
