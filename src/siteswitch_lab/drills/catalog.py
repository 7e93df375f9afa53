"""Every named drill."""

from siteswitch_lab.drills import failures
from siteswitch_lab.drills.base import Drill

DRILLS = (
    Drill("lagging-blobs", failures.lagging_blobs),
    Drill("dangling-rows", failures.dangling_rows),
    Drill("returning-deletes", failures.returning_deletes),
)
