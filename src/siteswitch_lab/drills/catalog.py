"""Every named drill."""

from siteswitch_lab.drills import emergencies, failures, planned, zombies
from siteswitch_lab.drills.base import NO_FAILOVER, Drill

DRILLS = (
    Drill("lagging-blobs", failures.lagging_blobs),
    Drill("dangling-rows", failures.dangling_rows),
    Drill("returning-deletes", failures.returning_deletes),
    Drill("long-partition", emergencies.long_partition),
    Drill("bodies-without-rows", emergencies.bodies_without_rows),
    Drill("new-writer-lost", emergencies.new_writer_lost),
    Drill("interrupted-rejoin", emergencies.interrupted_rejoin),
    Drill("hung-database", planned.hung_database, NO_FAILOVER),
    Drill("busy-housekeeping", planned.busy_housekeeping, NO_FAILOVER),
    Drill("preflight", planned.preflight, NO_FAILOVER, preload_files=False),
    Drill("harmless-commands", planned.harmless_commands, NO_FAILOVER),
    Drill("late-blob", zombies.late_blob, NO_FAILOVER),
    Drill("careless-copy", zombies.careless_copy, NO_FAILOVER),
    Drill("expired-tombstones", zombies.expired_tombstones),
)
