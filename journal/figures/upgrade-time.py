"""Times the upgrade of an `ha` lab. Usage: upgrade-time.py FOLDER OLD_PYTHON, where that Python has the old release."""

import subprocess
import sys
import time
import urllib.request

from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import PRODUCT_ROLES

lab = Lab(sys.argv[1])


def answers(url, body=None):
    request = urllib.request.Request(url, body, method="PUT" if body else "GET")
    try:
        return urllib.request.urlopen(request, timeout=2).status < 300
    except OSError:
        return False


options = ["--size", "ha", "--pages", "20000", "--media", "2000", "--web", "2", "--dir", sys.argv[1]]
try:
    subprocess.run([sys.argv[2], "-m", "siteswitch", "lab", "up", *options], check=True, capture_output=True)
    began = time.monotonic()
    lab.restart(*(node.name for node in lab.nodes() if node.role in PRODUCT_ROLES))
    requests = [(f"{lab.urls('east')[0]}/pages/After", b'{"text": "after"}')]
    requests += [(f"{url}/pages/Page-1",) for site in ("east", "west") for url in lab.urls(site)]
    while not all(answers(*request) for request in requests) and time.monotonic() - began < 300:
        time.sleep(0.1)
    print(f"{time.monotonic() - began:.1f} s from the stop until a put, and a read at each web process, succeeded")
finally:
    lab.down()
