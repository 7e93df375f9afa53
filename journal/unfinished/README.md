# What the fixes since 0.6.0 leave of their kinds

- A put whose parcel is late is marked neither carried nor bare. Repairs, resolutions and copies from an adopted bucket go bare. The scrubber and the full copy read no parcels, so a body that only the keepers have waits for `reconcile`.
- An application's own pool may read from a deposed primary, unless it passes its connection to `expect_read`.
- A successor does not go on with `--accept-backup`. A restore of a dump without the harness's schema passes for a migration if it breaks off before it drops a table.
