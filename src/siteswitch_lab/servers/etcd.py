"""etcd, in which a site's Patroni nodes elect their primary. Only holders of the node certificate get in."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from siteswitch_lab.binaries import program
from siteswitch_lab.credentials import member_tls
from siteswitch_lab.folder import Folder
from siteswitch_lab.http import call
from siteswitch_lab.plan import Node
from siteswitch_lab.servers.base import Server
from siteswitch_lab.waiting import wait_for


def ask(folder: Folder, members: list[Node], endpoint: str, body: object) -> Any:
    """The answer of the first member that gives one."""
    tls = member_tls(folder)
    for member in members:
        with suppress(OSError):
            return call(f"https://{member.address}/v3/{endpoint}", body, tls=tls)
    raise OSError(f"no etcd member answered {endpoint}")


class Etcd(Server):
    def prepare(self) -> list[str]:
        members = self.plan.select(self.node.place, "etcd")
        rejoins = self.is_empty() and self._replace_former_self([node for node in members if node != self.node])
        flags: dict[str, object] = {
            "name": self.node.name,
            "data-dir": self.disk,
            "listen-client-urls": f"https://{self.node.address}",
            "advertise-client-urls": f"https://{self.node.address}",
            "listen-peer-urls": _peer_url(self.node),
            "initial-advertise-peer-urls": _peer_url(self.node),
            "initial-cluster": ",".join(f"{node.name}={_peer_url(node)}" for node in members),
            "initial-cluster-state": "existing" if rejoins else "new",
            "auto-compaction-retention": "10m",
            "logger": "zap",
            "log-level": "error",
        }
        for side in ("", "peer-"):
            flags[f"{side}cert-file"] = self.folder.cert_file
            flags[f"{side}key-file"] = self.folder.key_file
            flags[f"{side}trusted-ca-file"] = self.folder.ca_file
            flags[f"{side}client-cert-auth"] = "true"
        return [program("etcd"), *(f"--{name}={value}" for name, value in flags.items())]

    def settle(self) -> None:
        """Until every member has run, etcd claims to be of version 3.0, which Patroni cannot use."""
        members = self.plan.select(self.node.place, "etcd")

        def complete() -> bool:
            listed = ask(self.folder, [self.node], "cluster/member/list", {})["members"]
            expected = {member["peerURLs"][0]: member["ID"] for member in listed if "clientURLs" not in member}
            for node in members:
                if _peer_url(node) in expected and Etcd(self.folder, node).is_late():
                    ask(self.folder, [self.node], "cluster/member/remove", {"ID": expected[_peer_url(node)]})
            return not expected

        self.wait("to hear from every member", complete)

    def restore(self, snapshot: Path) -> None:
        """etcd crashes on finding that it has forgotten what it acknowledged, so it joins living peers afresh."""
        try:
            ask(self.folder, self.plan.select(self.node.place, "etcd"), "cluster/member/list", {})
        except OSError:
            super().restore(snapshot)
        else:
            self.erase()

    def _replace_former_self(self, peers: list[Node]) -> bool:
        """A member that has lost its log may not vote again, so a living cluster takes it as a new one."""

        def former() -> list[dict[str, Any]]:
            members = ask(self.folder, peers, "cluster/member/list", {})["members"]
            return [member for member in members if _peer_url(self.node) in member["peerURLs"]]

        def replace() -> Any:
            for member in former():
                ask(self.folder, peers, "cluster/member/remove", {"ID": member["ID"]})
            return ask(self.folder, peers, "cluster/member/add", {"peerURLs": [_peer_url(self.node)]})

        try:
            if any("clientURLs" not in member for member in former()):
                return True  # It is expected, and has never run.
        except OSError:
            return False
        wait_for(self.folder, f"etcd to take {self.node.name} back", replace, seconds=60)
        return True


def _peer_url(node: Node) -> str:
    return f"https://{node.at('peer')}"
