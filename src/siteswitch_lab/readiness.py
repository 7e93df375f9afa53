"""When a lab is ready, as a load balancer and an operator would judge it."""

import itertools
import ssl
from collections.abc import Callable
from functools import partial

from siteswitch_lab import http
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import Folder
from siteswitch_lab.plan import SITES
from siteswitch_lab.progress import console
from siteswitch_lab.waiting import wait_for

_SECONDS = 120


def wait_for_web(folder: Folder) -> None:
    """Every web process serves reads, and those of the first writer take writes."""
    for node in folder.plan.select(role="web"):
        for state in ("readable", "writable") if node.place == SITES[0] else ("readable",):
            url = f"http://{node.address}/{state}"
            _wait(folder, url, partial(_answers, url))


def wait_for_a_writer(folder: Folder) -> None:
    """A lab that was stopped in the middle of an emergency may need an operator first, so this only tells."""
    turns = itertools.cycle([folder.plan.select(site, "web") for site in SITES])

    def next_site_writes() -> bool:
        return all(_answers(f"http://{node.address}/writable") for node in next(turns))

    try:
        wait_for(folder, "a site to take writes", next_site_writes, seconds=30)
    except LabError as error:
        console.print(f"{error} Ask `siteswitch status`.")


def wait_for_harness(folder: Folder) -> None:
    """Every controller knows what a failover would lose, and `check` is clean. So a first `switch` is not refused."""
    ask = partial(http.call, token=folder.secret("viewer"), tls=ssl.create_default_context(cafile=folder.ca_file))
    apis = [f"https://{node.at('http')}/api" for node in folder.plan.select(role="controller")]

    def knows_the_risk(api: str) -> bool:
        return ask(f"{api}/status")["at_risk_keys"] is not None

    def finds_no_problem() -> bool:
        if problems := ask(f"{apis[0]}/check")["problems"]:
            raise OSError(problems)
        return True

    for api in apis:
        _wait(folder, f"{api}/status to give at_risk_keys", partial(knows_the_risk, api))
    _wait(folder, "`check` to find no problem", finds_no_problem)


def _answers(url: str) -> bool:
    http.get(url)
    return True


def _wait(folder: Folder, what: str, attempt: Callable[[], bool]) -> None:
    names = [node.name for node in folder.plan.local]
    wait_for(folder, what, attempt, needs=names, seconds=_SECONDS, pause_seconds=0.2)
