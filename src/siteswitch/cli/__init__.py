"""The `siteswitch` command. It starts quickly because it imports no store client and no server until asked to serve."""

from siteswitch.cli.app import main

__all__ = ["main"]
