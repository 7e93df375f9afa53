"""What keepers, scribes and auditors count. The controllers' gauges come from the status, in `api/`."""

from prometheus_client import Counter, Gauge, Histogram

SYNC_SECONDS = Histogram("siteswitch_keeper_sync_seconds", "How long a keeper's disk takes to sync.")
ROOM_BYTES = Gauge("siteswitch_keeper_room_bytes", "How much more its journal can hold.", ["keeper"])
CARRIED_BYTES = Gauge("siteswitch_keeper_carried_bytes", "Puts' sealed data on its disk.", ["keeper"])
DAMAGE = Counter("siteswitch_keeper_damage", "Times that a keeper found its file damaged, and made a new one.")
SAFE_SECONDS = Histogram("siteswitch_scribe_safe_seconds", "How long an entry takes to reach two places.")
INTENTS = Counter("siteswitch_scribe_intents", "Intents that this scribe has recorded.")
VANISHED = Counter("siteswitch_vanished_bodies", "Verified bodies that were found gone or corrupt.", ["store"])
COPIED = Counter("siteswitch_copied_keys", "Writes that had to be fetched from the other site.", ["store"])
