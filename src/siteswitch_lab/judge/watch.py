"""The controllers' own account of the site, over their HTTP API. It paces a run, and is plotted and judged."""

import ssl
from contextlib import suppress
from typing import Any

from siteswitch_lab import http


class Watch:
    def __init__(self, info: dict[str, Any]) -> None:
        self._addresses = [node["http"] for node in info["nodes"] if node["role"] == "controller"]
        self._tls = ssl.create_default_context(cafile=info["ca_file"])
        self._token = info["tokens"]["viewer"]

    def status(self) -> dict[str, Any]:
        return self.get("status")

    def get(self, path: str) -> dict[str, Any]:
        """Empty if no controller answers."""
        for address in list(self._addresses):
            with suppress(OSError):
                return dict(http.call(f"https://{address}/api/{path}", token=self._token, tls=self._tls, seconds=4))
            self._addresses = [other for other in self._addresses if other != address] + [address]
        return {}


def is_steady(status: dict[str, Any], *, drained: bool) -> bool:
    """One site writes, the other follows closely, and no operation runs."""
    sites = [site for site in status.get("sites", {}).values() if site["state"] != "guest"]
    if sorted(site["state"] for site in sites) != ["standby", "writer"] or status["operation"] is not None:
        return False
    stores = next(site for site in sites if site["state"] == "standby")["stores"].values()
    if drained:
        return all(store["behind_keys"] == 0 for store in stores)
    return all(store["behind_seconds"] is not None and store["behind_seconds"] < 3 for store in stores)
