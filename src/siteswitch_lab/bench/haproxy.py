"""A real HAProxy for each site of a lab in cells, on the configuration that is shipped."""

import os
import re
import shutil
import socket
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from siteswitch_lab.errors import LabError
from siteswitch_lab.plan import SITES, Plan, peer_of

_SERVERS = re.compile(r"(?:    server (east|west)-\S+ \S+(.*)\n)(?:    server \1-.*\n)*")


def _configuration(plan: Plan, site: str, listener: int) -> str:
    cells = plan.options.shards if plan.options.cells else 1
    members = len(plan.select(site, "web")) // cells

    def servers(listed: re.Match[str]) -> str:
        webs = ((node, *divmod(node.index, members)) for node in plan.select(listed[1], "web"))
        return "".join(f"    server {web.place}-{cell}-{n} {web.address}{listed[2]}\n" for web, cell, n in webs)

    text = Path(__file__).with_name("haproxy-cells.cfg").read_text(encoding="utf-8")
    if site != SITES[0]:
        head, mark, rest = text.partition("\nbackend readers")
        text = head + mark + re.sub(r"\b(east|west)\b", lambda name: peer_of(name[0]), rest)
    text = text.replace("cells int(2)", f"cells int({cells})").replace("members int(3)", f"members int({members})")
    # Every server has a number for its address, so no name server is needed.
    text = re.sub(r"\nresolvers names\n(    .*\n)+", "\n", text).replace(" resolvers names", "")
    text = re.sub(r"\npeers balancers\n.*\n", "\n", text).replace(" peers balancers", "")  # It is never reloaded.
    text = text.replace("bind :8080", f"bind fd@{listener}").replace("\nglobal\n", "\nglobal\n    nbthread 2\n")
    return _SERVERS.sub(servers, text)


@contextmanager
def balancers(plan: Plan, folder: Path) -> Iterator[dict[str, str]]:
    """Their URLs, by site. Their configurations and logs are left in the folder."""
    if not (program := shutil.which("haproxy", path=f"{os.environ['PATH']}:/usr/sbin")):
        raise LabError("This benchmark needs HAProxy: apt-get install haproxy.")
    urls = {}
    with ExitStack() as stack:
        for site in SITES:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=4096))
            (path := folder / f"haproxy-{site}.cfg").write_text(_configuration(plan, site, listener.fileno()))
            log = stack.enter_context(path.with_suffix(".log").open("w"))
            running = subprocess.Popen([program, "-db", "-f", path], pass_fds=[listener.fileno()], stderr=log)
            stack.enter_context(running)
            stack.callback(running.terminate)
            urls[site] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        yield urls


def dropped(folder: Path) -> Counter[str]:
    """How often the balancers have taken each server out for refusing a check, or not answering it."""
    logs = "".join(log.read_text(encoding="utf-8") for log in folder.glob("haproxy-*.log"))
    return Counter(re.findall(r"Server \w+/(\S+) is DOWN, reason: (?:Layer4|Layer7 timeout)", logs))
