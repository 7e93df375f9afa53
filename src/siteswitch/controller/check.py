"""`check`: the survey of both sites, and what only the machine that runs it can try."""

import pkgutil
import shutil
from collections.abc import Iterator

from siteswitch.config import Config, ConfigError
from siteswitch.operations.survey import Survey
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.messages.readiness import Process


async def check(config: Config, survey: Survey) -> tuple[list[Problem], list[Process]]:
    problems, processes = await survey.check()
    return [*problems, *_renderers(config), *_hooks(config)], processes


def _renderers(config: Config) -> Iterator[Problem]:
    for name, kind in config.kinds.items():
        try:
            if kind.render:
                pkgutil.resolve_name(kind.render)
        except (ImportError, AttributeError, ValueError) as error:
            fix = "Write it as `module:function`, and install that module beside the nodes."
            yield Problem(f"kinds.{name}.render", f"It cannot be loaded: {error}.", fix)


def _hooks(config: Config) -> Iterator[Problem]:
    for name, hook in config.hooks.items():
        try:
            if hook.url:
                hook.url.reveal()
            elif not shutil.which(hook.command[0]):
                fix = "Install it beside the controllers, and make each argument an item of its own."
                yield Problem(f"hooks.{name}", f"There is no program {hook.command[0]!r} to run.", fix)
        except ConfigError as error:
            yield Problem(f"hooks.{name}", str(error), "Give the secret to every controller.")
