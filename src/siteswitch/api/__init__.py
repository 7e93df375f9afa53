"""What a node serves over HTTPS: metrics on every node, and on a controller the API and the console."""

from siteswitch.api.server import serve

__all__ = ["serve"]
