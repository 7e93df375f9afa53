"""Starves one site's Cassandra, sends its content lanes back over 20,000 writes, and watches them and live requests.

Usage: python journal/scale/swamp.py LAB SITE SHARE SECONDS
The lab is from `siteswitch lab up --shards 4 --pages 20000 --media 100`.
"""

import asyncio
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from siteswitch.stores.postgres import PostgresRows
from siteswitch_lab.bench.base import percentiles_ms
from siteswitch_lab.drills.starved import starved
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab


async def rewind(lab: Lab, site: str, to: int | None) -> int:
    """As an auditor does when it fears that the store has gone back. Returns where the lanes stood."""
    shards, stood = lab.config().places[site].rows, []
    for number, config in enumerate(shards, 1):
        rows = PostgresRows(config, number, len(shards))
        stood += (await rows.marks())["content"]
        if to:
            await rows.rewind("content", to)
        await rows.close()
    return min(stood)


def main() -> None:
    lab, site, share, seconds = Lab(sys.argv[1]), sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
    auditors = [node.name for node in lab.nodes(site, "auditor")]
    with tempfile.TemporaryDirectory() as folder:
        pages = Workload(range(20_000), range(100), 10, 2, file_share=0, delete_share=0, listing_share=0, zipf=0)
        trial = Trial(lab, Path(folder), pages, lambda _: None)
        trial.settle(drained=True)
        trial.expect(True, "the record has begun")
        mark = asyncio.run(rewind(lab, site, None))
        with trial.load(writes_per_second=1000, reads_per_write=0, zipf=None):
            time.sleep(20)
        trial.settle(drained=True)
        time.sleep(10)  # For the sweeping.
        logged = {name: lab.log(name).stat().st_size for name in auditors}
        with starved(lab, f"{site}-content-0", share), trial.load():
            time.sleep(10)
            asyncio.run(rewind(lab, site, mark))
            began, behind, notes = trial.now(), [], set()
            while trial.now() < began + seconds and (len(behind) < 2 or behind[-1] is None or behind[-1] > 200):
                time.sleep(4)
                found = trial.status()["sites"][site]
                behind.append(found["stores"]["content"]["behind_keys"])
                notes.add(found["note"])
            ended = trial.now()
        print("keys behind, every 4 s:", *behind)
        at_site = [call for call in trial.calls() if call.site == site]
        for when, (start, end) in ("before", (began - 8, began - 1)), ("beside the lanes", (began, ended)):
            for method in ("PUT", "GET"):
                calls = [call for call in at_site if call.method == method and start < call.start < end]
                waits = percentiles_ms([call.end - call.start for call in calls if call.acknowledged])
                print(when, method, dict(Counter(call.status for call in calls)), waits)
        text = "".join(lab.log(name).read_text()[start:] for name, start in logged.items())
        print(Counter(re.findall(r'"message":"(\w+ \w+)[^:]*: (.{,90})', text)).most_common(4), *sorted(notes)[-1:])


if __name__ == "__main__":
    main()
