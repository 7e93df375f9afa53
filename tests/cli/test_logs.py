"""What a node writes to its log, and what `status` says of the copying."""

import json
import subprocess
import sys

from siteswitch.protocol.messages.transfers import Left
from siteswitch.replication.progress import in_words

FORGETFUL_NODE = """
from siteswitch.node import process

async def serve(*_):
    serve()

process._serve = serve
process.run(None, "east-controller", None)
"""


def test_pythons_own_warnings_are_json_too():
    logged = subprocess.run([sys.executable, "-c", FORGETFUL_NODE], capture_output=True, text=True, check=True).stderr
    [line] = map(json.loads, logged.splitlines())
    assert "never awaited" in line["message"]


def test_no_time_is_foretold_from_the_small_bodies_that_end_beside_large_ones():
    assert in_words("blobs", Left(15, 6_000_000, 0.4, 7.2)) == "blobs: 15 keys and 6.0 MB to go"
    assert in_words("blobs", Left(15, 6_000_000, 0.4, 150_000)).endswith("to go, about 40 s")
