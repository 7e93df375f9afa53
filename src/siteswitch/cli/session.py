"""The options that every operator command shares, before or after its name."""

import math
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, wraps
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import click

from siteswitch import config
from siteswitch.cli.client import Controllers
from siteswitch.cli.outcome import EXIT_CODES, Json, print_json, say

_DEFAULT_PATH = Path("siteswitch.toml")
_Function = TypeVar("_Function", bound=Callable[..., Any])


@dataclass
class Session:
    config_path: Path | None = None
    json: bool = False
    yes: bool = False
    via: str | None = None

    @property
    def path(self) -> Path:
        return self.config_path or Path(os.environ.get("SITESWITCH_CONFIG") or _DEFAULT_PATH)

    @cached_property
    def config(self) -> config.Config:
        if self.path == _DEFAULT_PATH and not self.path.exists():
            raise config.ConfigError(f"There is no {self.path} here. Name the file with -c, or write one with `init`.")
        return config.load(self.path)

    @cached_property
    def controllers(self) -> Controllers:
        sites = [self.site("--via", self.via)] if self.via else self.config.sites
        secret = config.Secret("env:SITESWITCH_TOKEN") if os.environ.get("SITESWITCH_TOKEN") else self.config.token
        token = secret.reveal() if secret else None
        if token and not (token.isascii() and token.isprintable()):
            raise config.ConfigError("The token must be one line of ASCII. Check SITESWITCH_TOKEN and `token`.")
        return Controllers(self.config, sites, token)

    def at_writer(self) -> Controllers:
        """The controllers, with those of the writer's site first, since its records are the newest."""
        self.controllers.status(brief=True)
        return self.controllers

    def site(self, option: str, name: str) -> str:
        if name not in self.config.sites:
            raise click.BadParameter(f"{name!r} is not {' or '.join(self.config.sites)}.", param_hint=option)
        return name

    def finish(self, result: Json, describe: Callable[[Json], str]) -> NoReturn:
        if self.json:
            print_json(result)
        else:
            say(describe(result))
        raise click.exceptions.Exit(EXIT_CODES[result.get("outcome", "done")])


def _remember(ctx: click.Context, option: click.Parameter, value: object) -> None:
    if value and option.name:
        setattr(_session(ctx), option.name, value)


def _session(ctx: click.Context) -> Session:
    session: Session = ctx.meta.setdefault(__name__, Session())
    return session


def complete_site(ctx: click.Context, _: click.Parameter, prefix: str) -> list[str]:
    try:
        return [site for site in _session(ctx).config.sites if site.startswith(prefix)]
    except config.ConfigError:
        return []


def common_options(function: _Function) -> _Function:
    def option(*names: str, **settings: Any) -> None:
        click.option(*names, expose_value=False, callback=_remember, **settings)(function)

    option("--via", metavar="SITE", shell_complete=complete_site, help="Talk to this site's controllers only.")
    option("--yes", "-y", is_flag=True, help="Skip the prompt. This accepts no extra risk.")
    option("--json", is_flag=True, help="Print one JSON object, whatever the outcome.")
    option(
        "--config",
        "-c",
        "config_path",
        type=click.Path(dir_okay=False, path_type=Path),
        help="The configuration. [default: $SITESWITCH_CONFIG, or siteswitch.toml]",
    )
    return function


def with_session(function: Callable[..., None]) -> Callable[..., None]:
    @wraps(function)
    def run(**arguments: Any) -> None:
        for name, value in arguments.items():
            if isinstance(value, str) and value.encode(errors="replace").decode() != value:
                raise click.BadParameter("It is not UTF-8.", param_hint=name.upper())
            if isinstance(value, float) and not math.isfinite(value):
                raise click.BadParameter("It is not a number.", param_hint=f"--{name.replace('_', '-')}")
        function(_session(click.get_current_context()), **arguments)

    return common_options(run)


def examples(*commands: str) -> str:
    return "\b\nExamples:\n" + "\n".join(f"  siteswitch {command}" for command in commands)
