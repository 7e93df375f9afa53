# An incomplete failover lets a failed delete remove an early put

**Open.** An independent check found it in the simulator. Until it is fixed, puts are early only with `acknowledge_early`, which is off by default. The simulator's scripts turn it on, and so do its seeds that end in 00 to 39.
Seed 1244, with `--carry some --lose-data`, also broke the rule of custody once with early puts. That was not traced, and the seed has another history now.

## How it shows

An [early put](../carried-puts.md) is acknowledged. A conditional delete that names the version before it fails. The site is lost before either outcome is safe, and the failover's report is incomplete.
The failover applies the delete and lists the put. After the rejoin the key is not found, and the put is a conflict beneath the delete.

## Cause

Such a failover cannot tell this history from one in which the delete won and was acknowledged, by places that it did not hear. It keeps the promise about deletes. Before puts were early, the put's safe outcome usually ruled the delete out.

## What would fix it

The rejoin learns from the old site's rows that the put committed, which proves that the delete failed. It could then replay the put over the tombstone.
But a resend of the delete may have been acknowledged meanwhile, so the failover must first record it as confirmed to nobody, and the replay must waive only such a tombstone.

## Test

`test_an_early_put_outlives_a_failed_delete_after_an_incomplete_failover`, in tests/simulation/test_carried.py, is expected to fail.
