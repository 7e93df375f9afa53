"""`check`: the file itself, then everything that the controllers can find, then the file against what is running."""

import hashlib
from collections.abc import Iterator

import click
import msgspec

from siteswitch.cli import wording
from siteswitch.cli.client import Controllers, NoContact
from siteswitch.cli.outcome import USAGE_EXIT, Failure, Json
from siteswitch.cli.session import Session, examples, with_session
from siteswitch.config import ConfigError
from siteswitch.config.exposure import exposures
from siteswitch.config.fingerprint import local_settings, shared_settings
from siteswitch.config.slips import slips
from siteswitch.protocol import readiness, rollout
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.readiness import Process


@click.command(epilog=examples("check", "check --rolling", "-c new.toml check --offline"))
@click.option("--offline", is_flag=True, help="Check the file alone, and contact nothing.")
@click.option("--rolling", is_flag=True, help="Allow processes that have yet to be restarted with a changed file.")
@with_session
def check(session: Session, offline: bool, rolling: bool) -> None:
    """Check the configuration, the nodes and the stores, and print fixes."""
    try:
        if found := [*slips(session.config), *exposures(session.config)]:
            raise ConfigError("\n".join(f"{session.path}: {slip}" for slip in found))
    except ConfigError as error:
        failure = Failure("refused", str(error), USAGE_EXIT)
        fix = "Correct the file, then run `check` again."
        lines = [Problem(str(session.path), line, fix) for line in str(error).splitlines()]
        failure.fields = {"problems": msgspec.to_builtins(lines)}
        raise failure from error
    if offline:
        if idle := msgspec.to_builtins(list(_idle_hooks(session))):
            session.finish({"outcome": "needs_attention", "problems": idle, "processes": []}, wording.check)
        session.finish({"outcome": "done", "problems": []}, lambda _: "The configuration is in order.")
    try:
        problems, processes = _ask(controllers := session.at_writer())
        # One that has yet to load the file may look for a node at an address that it has left.
        current = [each.name for each in processes if each.role == "controller" and not each.not_loaded]
        if rolling and rollout.pending(problems) and controllers.prefer_among(current):
            problems, processes = _ask(controllers)
    except NoContact as error:
        problems, processes = _check_from_here(session, error)
    config = session.config
    file = Process(str(session.path), "", "", "", shared_settings(config), local_settings(config, controller=True))
    problems += readiness.of_file(file, processes, config.node_names())
    problems += _idle_hooks(session)
    problems = rollout.pending(problems) if rolling else rollout.without_harmful_advice(problems)
    outcome = "needs_attention" if problems else "done"
    result = {"outcome": outcome, "problems": msgspec.to_builtins(problems), "processes": list(map(_view, processes))}
    session.finish(result, wording.check)


def _ask(controllers: Controllers) -> tuple[list[Problem], list[Process]]:
    answer = controllers.get("/api/check", 90)
    return msgspec.convert(answer["problems"], list[Problem]), msgspec.convert(answer["processes"], list[Process])


def _idle_hooks(session: Session) -> Iterator[Problem]:
    for name, hook in session.config.hooks.items():
        can_pause = {"switch", "rehearse"} & set(hook.operations)
        if not (hook.operations and any(can_pause or when not in ("pause", "resume") for when in hook.when)):
            fix = "Correct its `when` or `operations`. Only a switch and a rehearsal pause and resume."
            yield Problem(f"hooks.{name}", "It can never run.", fix)


def _view(process: Process) -> Json:
    """Processes that have loaded the same file have the same `configuration`."""
    local = {key: digest for key, digest in process.local.items() if key.startswith("places.")}
    digest = hashlib.sha256(msgspec.json.encode([process.shared, local], order="sorted")).hexdigest()[:8]
    fields = {name: getattr(process, name) for name in ("name", "place", "role", "version")}
    return fields | {"configuration": digest}


def _check_from_here(session: Session, silence: NoContact) -> tuple[list[Problem], list[Process]]:
    """So that the stores can be put in order before any node has been started."""
    import asyncio

    from siteswitch.operations.status.survey import Survey
    from siteswitch.site import programs
    from siteswitch.site.wiring import open_site

    async def ask() -> tuple[list[Problem], list[Process]]:
        async with open_site(session.config, session.via or session.config.first_writer) as site:
            site.journal.watch()
            problems, processes = await Survey(site, "").check()
        return [*problems, *programs.of_renderers(site.config), *programs.of_hooks(site.config)], processes

    first = Problem("controllers", str(silence), "Start them with `siteswitch serve`.")
    try:
        problems, processes = asyncio.run(ask())
    except ConfigError as error:
        return [first, Problem("this machine", str(error), "Supply it, or run `check` where the nodes will run.")], []
    return [first, *problems], processes
