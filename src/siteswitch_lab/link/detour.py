"""On many machines, the kernel hands each connection from the other site to this machine's link. It needs root."""

from collections.abc import Collection

from siteswitch_lab.folder import run

ORDERS_PORT = 15600
_TABLE = "table ip siteswitch_lab"
_NO_TABLE = f"{_TABLE}\ndelete {_TABLE}\n"  # Only a table that exists can be deleted.


def port_for(port: int) -> int:
    return port - 3000


def install(far_hosts: Collection[str], host: str, ports: Collection[int]) -> None:
    far = ", ".join(far_hosts)
    rules = "".join(f"ip saddr {{ {far} }} tcp dport {port} dnat to {host}:{port_for(port)}\n" for port in ports)
    chain = f"chain arriving {{\ntype nat hook prerouting priority dstnat\n{rules}}}"
    run(["nft", "--file", "-"], feed=f"{_NO_TABLE}{_TABLE} {{\n{chain}\n}}\n")


def remove() -> None:
    run(["nft", "--file", "-"], feed=_NO_TABLE)
