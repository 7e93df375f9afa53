"""One job of a load, in a process of its own: FOLDER, and then `uploads WORKER`, `rows NODE` or `files NODE`."""

import gc
import os
import sys

import uvloop

from siteswitch_lab.folder import Folder, remove
from siteswitch_lab.loading import garage_index, items, rows, shares, uploads
from siteswitch_lab.plan import cores
from siteswitch_lab.servers.garage import Garage, cluster_of


def main(folder: Folder, job: str, which: str) -> None:
    plan = folder.plan
    if job == "uploads":
        return uvloop.run(uploads.work(folder, int(which)))
    gc.disable()  # These make few cycles, so looking for them mostly wastes time.
    [node] = plan.targets(which)
    if job == "rows":
        return uvloop.run(rows.load(folder, node.place, plan.shard_of(node)))
    os.nice(10)  # The rows take longer, and cannot be spread over cores.
    garage, files = Garage(folder, node), items.files(plan)
    numbers = shares.owned(files.prefix, files.count, cluster_of(plan, node), len(plan.blob_clusters(node.place)))
    remove(garage.loaded_index)
    return garage_index.build(garage.loaded_index, garage.bucket_id(), shares.in_text_order(numbers), min(4, cores()))


if __name__ == "__main__":
    main(Folder(sys.argv[1]), *sys.argv[2:])
