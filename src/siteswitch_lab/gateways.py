"""Runs `siteswitch gateway` at one of a lab's sites, on the address of its first web node."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from urllib.parse import quote

import tomli_w

from siteswitch_lab import configs, http
from siteswitch_lab.errors import LabError
from siteswitch_lab.folder import write_private
from siteswitch_lab.lab import Lab
from siteswitch_lab.waiting import wait_for

SQL_PORT, MIGRATIONS_PORT, S3_PORT, HTTP_PORT = 6432, 6433, 9000, 7600
ACCESS_KEY = "lab"


def host_of(lab: Lab, site: str) -> str:
    return lab.nodes(site, "web")[0].host


def secret_key(lab: Lab) -> str:
    return lab.folder.secret("blobs-secret")


def cache_url(lab: Lab, site: str, user: str = "") -> str:
    """Of the application's cache. The gateway logs in as the default user."""
    return f"redis://{user}:{quote(lab.folder.secret('cache'), safe='')}@{lab.nodes(site, 'cache')[0].address}/1"


def settings(lab: Lab, caches: dict[str, str] | None = None) -> str:
    """To add to a configuration."""
    caches = caches or {site: cache_url(lab, site) for site in lab.config().sites}
    return tomli_w.dumps({"gateway": {"access_key": ACCESS_KEY, "secret_key": secret_key(lab), "caches": caches}})


@contextmanager
def serving(
    lab: Lab, site: str, config: Path, *, tls: bool = False, workers: int = 1
) -> Iterator["subprocess.Popen[bytes]"]:
    """It raises at the end if the gateway has failed in any way."""
    host, log = host_of(lab, site), lab.log(f"gateway-{site}")
    command = [sys.executable, "-m", "siteswitch", "-c", str(config), "gateway", f"--site={site}"]
    command += [f"--sql={host}:{SQL_PORT}", f"--migrations={host}:{MIGRATIONS_PORT}"]
    command += [f"--s3={host}:{S3_PORT}", f"--http={host}:{HTTP_PORT}", f"--workers={workers}"]
    command += [f"--cert-file={lab.folder.cert_file}", f"--key-file={lab.folder.key_file}"] if tls else []
    with log.open("ab") as output, subprocess.Popen(command, stderr=output) as process:
        try:
            url = f"http://{host}:{HTTP_PORT}/readable"
            wait_for(lab.folder, "a gateway", lambda: process.poll() is not None or http.get(url))
            if process.poll() is None:
                yield process
        finally:
            process.terminate()
    if process.returncode or "Traceback" in log.read_text():
        raise LabError(f"The gateway at {site} has failed:\n{log.read_text()[-4000:]}")


def serving_plainly(lab: Lab, site: str, *, workers: int = 1) -> AbstractContextManager["subprocess.Popen[bytes]"]:
    """With the site's own configuration, and the `settings`."""
    text = configs.path_of(lab.folder, site).read_text() + settings(lab)
    return serving(lab, site, write_private(configs.path_of(lab.folder, f"gateway-{site}"), text), workers=workers)
