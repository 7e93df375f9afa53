"""At every way in, a large put is at the standby when it is acknowledged, and outlasts a power cut."""

import contextlib
import itertools
import json
import random
import subprocess
import sys
import urllib.request
from functools import partial

import boto3
import pytest
from boto3.s3.transfer import TransferConfig
from botocore.config import Config

from siteswitch.guard import Payload, Unavailable, connect_sync
from siteswitch.protocol.messages.keepers import Read
from siteswitch_lab import configs, gateways
from siteswitch_lab.folder import write_private
from siteswitch_lab.guards import TOKEN, http_guard
from siteswitch_lab.waiting import wait_for

FILE = random.Random(0).randbytes((6 << 20) + 5)
TEXT = " ".join(f"word{number}" for number in range(40_000))
DJANGO = """
import sys, django
from django.conf import settings
settings.configure(SITESWITCH_CONFIG=sys.argv[1], SITESWITCH_SITE="east")
django.setup()
from django.core.files.base import ContentFile
from siteswitch.django.storage import Storage
storage, content = Storage(kind="media"), open(sys.argv[2], "rb").read()
for name in sys.stdin:
    print(storage.save(name.strip(), ContentFile(content)), flush=True)
"""


def put_over_http(url, content, headers=()):
    request = urllib.request.Request(url, content, dict(headers), method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()


@contextlib.contextmanager
def ways_in(lab, tmp_path):
    """By name, each one's kind, and what puts a key of that kind."""
    plain = configs.path_of(lab.folder, "east")
    keyed = write_private(tmp_path / "gateway.toml", plain.read_text() + gateways.settings(lab))
    (tmp_path / "file").write_bytes(FILE)
    s3 = boto3.Session(gateways.ACCESS_KEY, gateways.secret_key(lab), region_name="us-east-1").client(
        "s3", endpoint_url=f"http://{gateways.host_of(lab, 'east')}:{gateways.S3_PORT}", config=Config(proxies={})
    )
    command, wiki = [sys.executable, "-c", DJANGO, plain, tmp_path / "file"], lab.urls("east")[0]
    with (
        connect_sync(lab.config("east"), "east") as guard,
        http_guard(lab, "east", plain=True) as served,
        gateways.serving(lab, "east", keyed),
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as django,
    ):

        def save(name):
            print(name, file=django.stdin, flush=True)
            assert django.stdout.readline().strip() == name

        row, parts = {"Authorization": f"Bearer {TOKEN}", "Siteswitch-Data-Length": "3"}, TransferConfig(1, 2, 5 << 20)
        page, as_json = json.dumps({"text": TEXT}).encode(), {"Content-Type": "application/json"}
        yield {
            "guard": ("media", partial(guard.put, "media", body=Payload(FILE))),
            "http": ("media", lambda name: put_over_http(f"{served.url}/v1/media/{name}", b"row" + FILE, row)),
            "file": ("media", lambda name: put_over_http(f"{wiki}/media/{name}", FILE)),
            "page": ("page", lambda name: put_over_http(f"{wiki}/pages/{name}", page, as_json)),
            "django": ("media", save),
            "s3": ("media", lambda name: s3.put_object(Bucket="media", Key=name, Body=FILE)),
            "parts": ("media", lambda name: s3.upload_file(str(tmp_path / "file"), "media", name, Config=parts)),
        }


@pytest.mark.unrepaired
def test_a_power_cut_loses_no_upload_from_any_way_in(lab, tmp_path):
    """No row crosses by itself, so a bare put would be lost. A busy machine may make one go bare, so each way in is
    tried until the journal says that its put has a parcel."""
    numbers, keys = itertools.count(), []
    lab.stall("rows")
    with connect_sync(lab.config("east"), "east") as east, ways_in(lab, tmp_path) as ways:

        def forwarded(way, kind, put):
            put(name := f"{way}-{next(numbers)}")
            return east.run(partial(has_a_parcel, (kind, name))) and (kind, name)

        for way, (kind, put) in ways.items():
            keys.append(wait_for(lab.folder, f"a forwarded put by {way}", partial(forwarded, way, kind, put)))
    lab.kill("east")
    assert lab.run("failover", "--to", "west")[1]["complete"]
    with connect_sync(lab.config("west"), "west") as west:
        for kind, name in keys:
            found = wait_for(lab.folder, name, partial(west.get, kind, name), retry=(Unavailable,))
            assert found.data == TEXT.encode() if kind == "page" else found.body.read() == FILE


async def has_a_parcel(key, guard):
    version = (await guard._site.stores.heads([key]))[key].version
    [entry] = (await guard._site.journal.read(Read(version, wait_s=5, limit=1))).entries[:1]
    return any(intent.version == version and intent.carriage for intent in entry.records().intents)
