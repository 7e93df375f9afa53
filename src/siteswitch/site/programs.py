"""What is wrong with the programs that the configuration names. Only the machine that would run one can tell."""

import pkgutil
import shutil
from collections.abc import Iterator

from siteswitch.config import Config, ConfigError
from siteswitch.protocol.cases import Problem


def of_renderers(config: Config) -> Iterator[Problem]:
    for name, kind in config.kinds.items():
        try:
            if kind.render:
                pkgutil.resolve_name(kind.render)
        except Exception as error:  # Loading it runs the application's code.
            fix = "Write it as `module:function`, and install that module beside the nodes."
            yield Problem(f"kinds.{name}.render", f"It cannot be loaded: {error}.", fix)


def of_hooks(config: Config) -> Iterator[Problem]:
    for name, hook in config.hooks.items():
        try:
            for key, url in [("url", hook.url), *(("health", url) for url in hook.health.values())]:
                if url and not url.reveal().lower().startswith(("http://", "https://")):
                    yield Problem(f"hooks.{name}", f"Its `{key}` has no scheme.", "Begin it with http:// or https://.")
            if hook.command and not shutil.which(hook.command[0]):
                fix = "Install it beside the controllers, and make each argument an item of its own."
                yield Problem(f"hooks.{name}", f"There is no program {hook.command[0]!r} to run.", fix)
        except ConfigError as error:
            yield Problem(f"hooks.{name}", str(error), "Give the secret to every controller.")
