"""Empties the standby's blob store, and times its refilling by the auditors, by rclone over the same link, and locally.

python refill.py FOLDER FILES
"""

import asyncio
import os
import subprocess
import sys
import time

from siteswitch.payload import Payload
from siteswitch.runtime.tasks import each
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab import seed
from siteswitch_lab.binaries import program
from siteswitch_lab.lab import Lab

RCLONE_SECONDS = 10


def remote(name, blobs):
    settings = {
        "TYPE": "s3",
        "PROVIDER": "Other",
        "ENDPOINT": blobs.endpoints[0],
        "REGION": blobs.region,
        "ACCESS_KEY_ID": blobs.access_key.reveal(),
        "SECRET_ACCESS_KEY": blobs.secret_key.reveal(),
    }
    return {f"RCLONE_CONFIG_{name}_{key}": value for key, value in settings.items()}


async def count(blobs):
    return sum([len(page) async for _, page in S3Bodies(blobs).scan()])


async def write_rate(blobs, files, size=1024, at_once=128):
    store, began = S3Bodies(blobs), time.monotonic()
    await each(range(files), lambda n: store.put((("rate", f"{began}-{n}"), 1), Payload(os.urandom(size))), at_once)
    return files / (time.monotonic() - began)


def empty(lab):
    lab.wipe("west-blobs-0")
    lab.start("west-blobs-0")
    time.sleep(1)


with Lab.up(sys.argv[1], media=(files := int(sys.argv[2])), web=1) as lab:
    places = lab.config("west").places
    empty(lab)
    began, sent = time.monotonic() - 1, lab.traffic()["east>west"].get("blobs", 0)
    while (west := lab.run("status")[1]["sites"]["west"])["stores"]["blobs"]["behind_keys"] != 0 or west["note"]:
        print(f"{time.monotonic() - began:.0f} s: {west['note']}", flush=True)
        time.sleep(2)
    seconds, sent = time.monotonic() - began, lab.traffic()["east>west"]["blobs"] - sent
    print(f"auditors: {asyncio.run(count(places['west'].blobs))} files in {seconds:.1f} s, {sent / 1e6:.0f} MB sent")
    print(f"the files have {sum(len(seed.file_bytes(n)) for n in range(files)) / 1e6:.0f} MB")
    lab.kill("west-auditor-0", "west-auditor-1")
    environment = {"HOME": sys.argv[1]} | remote("EAST", places["east"].blobs) | remote("WEST", places["west"].blobs)
    for transfers in (4, 128):
        empty(lab)
        options = [f"--transfers={transfers}", f"--max-duration={RCLONE_SECONDS}s", "--s3-no-check-bucket", "-q"]
        began = time.monotonic()
        command = [program("rclone"), "copy", "east:lorewiki", "west:lorewiki", *options]
        subprocess.run(command, env=environment, capture_output=True)
        seconds = time.monotonic() - began
        print(f"rclone, {transfers} at once: {asyncio.run(count(places['west'].blobs)) / seconds:.0f} files a second")
    empty(lab)
    print(f"the store alone: {asyncio.run(write_rate(places['west'].blobs, 10_000)):.0f} files a second")
    for at_once in (8, 16, 32, 128, 512):
        rate = asyncio.run(write_rate(places["west"].blobs, 1_500, 16_000, at_once))
        print(f"the store alone, with files of 16 KB and {at_once} at once: {rate:.0f} a second", flush=True)
    print("load average", os.getloadavg()[0])
