"""Finding the few files that have not reached the standby: asking the journal against comparing the buckets."""

import subprocess
import time

import click

from siteswitch.stores.object_names import object_of
from siteswitch.waiting import batches
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.binaries import program
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload, key_at

UPLOADS_AT_ONCE = 50
LISTINGS = 3


def _rclone_check(trial: Trial) -> list[str]:
    """The objects that only the writer has. rclone reaches both buckets with no delay, which favours it."""
    environment, buckets = {"RCLONE_CONFIG": "/dev/null"}, []
    for site in (trial.writer, trial.standby):
        store = trial.info["sites"][site]["stores"]["blobs"]
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": store["endpoints"][0], "REGION": store["region"]}
        remote |= {"ACCESS_KEY_ID": store["access_key"], "SECRET_ACCESS_KEY": store["secret_key"]}
        environment |= {f"RCLONE_CONFIG_{site.upper()}_{name}": value for name, value in remote.items()}
        buckets.append(f"{site}:{store['bucket']}/v1")
    command = [program("rclone"), "check", *buckets, "--fast-list", "--size-only", "--missing-on-dst", "-"]
    printed = subprocess.run(command, env=environment, capture_output=True, text=True).stdout
    return [f"v1/{name}" for name in printed.splitlines()]


@benchmark
@click.option("--files", type=click.IntRange(1, 10_000_000), default=1_000_000, show_default=True, help="In the store.")
@click.option("--lagging", type=click.IntRange(1, 100_000), default=1000, show_default=True)
def blobs(files: int, lagging: int) -> Benchmark:
    """Hold back some new files, and time how long `rclone check`, `lagging` and a failover each take to name them."""
    keys = [key_at("media", files + number) for number in range(lagging)]

    def script(trial: Trial) -> Figures:
        trial.fault("stall", "blobs")
        uploads = [call for batch in batches(keys, UPLOADS_AT_ONCE) for call in trial.send("PUT", batch)]
        trial.premise(all(call.acknowledged for call in uploads), "every upload acknowledged")
        start = time.monotonic()
        missing = _rclone_check(trial)
        rclone_seconds = time.monotonic() - start
        named = {found[0] for found in map(object_of, missing) if found}
        trial.premise(named == set(keys), "rclone naming exactly the lagging files")
        listings = [trial.require(trial.command("lagging", "--site", trial.standby), "done") for _ in range(LISTINGS)]
        for listing in listings:
            listed = [(write["kind"], write["key"]) for write in listing.result["writes"]]
            trial.expect(sorted(listed) == sorted(keys), "`lagging` names exactly the lagging files", len(listed))
        failover = trial.require(trial.command("failover", "--to", trial.standby), "done")
        export = trial.report(failover)
        reported = {(line.kind, line.key) for line in export.findings}
        trial.expect(reported == set(keys), "the report names exactly the lagging files", len(reported))
        trial.fault("unstall", "blobs")
        trial.rejoin()
        return {
            "listing_seconds": [round(listing.end - listing.start, 3) for listing in listings],
            "report_seconds": round(export.end - failover.start, 3),
            "rclone_seconds": round(rclone_seconds, 3),
        }

    return Benchmark(Workload(range(0), range(files)), script, checks_itself=True)
