"""Finding the few files that have not reached the standby: asking the journal against comparing the buckets."""

import re
import ssl
import statistics
import subprocess
import time
from collections.abc import Callable
from typing import Any

import click

from siteswitch.protocol.keys import Key
from siteswitch.runtime.batcher import batches
from siteswitch.stores.object_names import object_of
from siteswitch_lab import http
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.binaries import program
from siteswitch_lab.judge.operator import HUNG_SECONDS
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload, key_at
from siteswitch_lab.plan import BARE
from siteswitch_lab.progress import step

UPLOADS_AT_ONCE = 50


def _keys_of(listing: dict[str, Any]) -> list[Key]:
    return [(write["kind"], write["key"]) for write in listing["writes"]]


def _by_command(trial: Trial) -> list[Key]:
    return _keys_of(trial.require(trial.command("lagging", "--site", trial.standby), "done").result)


def _by_api(trial: Trial) -> list[Key]:
    """On a new connection."""
    address = next(n["http"] for n in trial.info["nodes"] if (n["place"], n["role"]) == (trial.standby, "controller"))
    token, tls = trial.info["tokens"]["viewer"], ssl.create_default_context(cafile=trial.info["ca_file"])
    listing = http.call(f"https://{address}/api/lagging", token=token, tls=tls, seconds=HUNG_SECONDS)
    trial.expect(listing["complete"], "the API's list is complete", listing["reason"])
    return _keys_of(listing)


def _by_rclone(trial: Trial, matching: list[int]) -> list[Key]:
    """It notes how many objects both have. rclone reaches both buckets with no delay, which favours it."""
    environment, buckets = {"RCLONE_CONFIG": "/dev/null"}, []
    for site in (trial.writer, trial.standby):
        store = trial.info["sites"][site]["stores"]["blobs"]
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": store["endpoints"][0], "REGION": store["region"]}
        remote |= {"ACCESS_KEY_ID": store["access_key"], "SECRET_ACCESS_KEY": store["secret_key"]}
        environment |= {f"RCLONE_CONFIG_{site.upper()}_{name}": value for name, value in remote.items()}
        buckets.append(f"{site}:{store['bucket']}/v1")
    command = [program("rclone"), "check", *buckets, "--fast-list", "--size-only", "--missing-on-dst", "-"]
    with step("rclone check"):
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
    matching += map(int, re.findall(r"(\d+) matching files", done.stderr))
    return [found[0] for name in done.stdout.splitlines() if (found := object_of(f"v1/{name}"))]


@benchmark
@click.option("--files", type=click.IntRange(1, 10_000_000), default=1_000_000, show_default=True, help="In the store.")
@click.option("--lagging", type=click.IntRange(1, 100_000), default=1000, show_default=True)
@click.option("--rounds", type=click.IntRange(1, 20), default=3, show_default=True)
def blobs(files: int, lagging: int, rounds: int) -> Benchmark:
    """Hold back some new files, and time `lagging`, the API, `rclone check` and a failover at naming them."""
    # Their names are spread evenly among the others', so that looking for one does not warm the index for the next.
    neighbours = (key_at("media", number * files // lagging) for number in range(lagging))
    keys = sorted((kind, f"{name}-late-{number}") for number, (kind, name) in enumerate(neighbours))

    def script(trial: Trial) -> Figures:
        trial.fault("stall", "blobs")
        with step(f"Uploading {lagging:,} files"):
            uploads = [call for batch in batches(keys, UPLOADS_AT_ONCE) for call in trial.send("PUT", batch)]
        trial.premise(all(call.acknowledged for call in uploads), "every upload acknowledged")

        def timed(who: str, find: Callable[[], list[Key]]) -> float:
            start, found = time.monotonic(), find()
            seconds = time.monotonic() - start
            trial.expect(sorted(found) == keys, f"{who} names exactly the lagging files", len(found))
            return round(seconds, 3)

        listing, api, rclone, matching = list[float](), list[float](), list[float](), list[int]()
        for _ in range(rounds):
            listing.append(timed("`lagging`", lambda: _by_command(trial)))
            api.append(timed("the API", lambda: _by_api(trial)))
            rclone.append(timed("rclone", lambda: _by_rclone(trial, matching)))
        failover = trial.require(trial.command("failover", "--to", trial.standby), "done")
        export = trial.report(failover)
        reported = sorted((line.kind, line.key) for line in export.findings)
        trial.expect(reported == keys, "the report names exactly the lagging files", len(reported))
        trial.fault("unstall", "blobs")
        trial.rejoin()
        return {
            "listing_seconds": listing,
            "api_seconds": api,
            "report_seconds": round(export.end - failover.start, 3),
            "rclone_seconds": statistics.median(rclone),
            "rclone_runs_seconds": rclone,
            "rclone_matching_files": matching,
        }

    return Benchmark(Workload(range(0), range(files)), script, checks_itself=True, lab_options=BARE)
