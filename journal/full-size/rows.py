"""Times the load of one shard's share of the whole site's rows, with no replica: rows.py FOLDER."""

import asyncio
import gc
import shutil
import subprocess
import sys
import time

from msgspec.structs import replace

from siteswitch_lab import loading
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.lab import Lab
from siteswitch_lab.loading import rows

gc.disable()
with Lab.up(sys.argv[1], stores_only=True, content=False, cache=False) as lab:
    asyncio.run(loading._install(lab.folder))
    lab.kill("west", "east-rows-1")
    plan, server = lab.folder.plan, lab.pid("east-rows-0")
    whole = {"shards": 40, "pages": 40_000_000, "media": 400_000_000, "pages_list_files": True}
    lab.folder.plan = replace(plan, options=replace(plan.options, **whole))
    began, python, postgres = time.monotonic(), time.process_time(), cpu_seconds(server)
    asyncio.run(rows.load(lab.folder, "east", 0))
    lab.folder.plan = plan
    print(f"{time.monotonic() - began:.0f} s; Python {time.process_time() - python:.0f} s of CPU")
    print(f"PostgreSQL {cpu_seconds(server) - postgres:.0f} s of CPU", flush=True)
    subprocess.run(["du", "-s", "--si", "base", "pg_wal"], cwd=lab.data_dir("east-rows-0"))
shutil.rmtree(sys.argv[1])
