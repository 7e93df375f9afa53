# An incomplete failover let a failed delete remove an acknowledged put

## How it showed

An independent check found it in the simulator. An [early put](../carried-puts.md) was acknowledged, and a conditional delete that named the version before it failed. The standby had both intents and neither outcome, and went on alone.
It applied the delete and listed the put. After the rejoin the key was not found, and the put was a conflict beneath the delete.

We blamed the early acknowledgement, and turned it off. That was only half right: a bare put meets the same end if the writer and the witness make its outcome safe while the standby is cut off.

## Cause

Two histories left the same journal. In one the put won, and in the other the delete won and was acknowledged. The failover could not tell them apart, and kept the promise about deletes.

## Options

| Option | Result |
| --- | --- |
| The rejoin replays the put over the tombstone, once the old site's rows show that it committed | Not built. The key is wrongly absent until the rejoin, a resend of the delete must be confirmed to nobody, and it would be the only replay that may cross a delete. |
| The delete's commit waits for the put's outcome | It does not help: the journal still holds both intents with no outcome. |
| The delete's intent waits for the put's outcome | Taken. The journal is a chain, so whoever has the delete has that outcome too. |

## Fix

The scribe turns a conditional delete away while a put of its key is open (`follows_puts`). The guard previews the delete again, which usually shows that its condition has failed, so it never enters the journal.
A put that is in the way for a second, such as a slow upload or a dead guard's, is settled against the database. If it has not committed, its guard tries it again after the delete.

An early put no longer has to overrule a delete at a failover, so that code is gone.

## Cost

A conditional delete that races a put waits for the put's local commit, and about a second at worst. An upload that it overtakes is stored twice, where it used to be refused.
A journal that 0.5.0 left can still hold both intents open.

## Tests

In tests/simulation/test_carried.py, `test_a_put_outlives_a_failed_delete_after_an_incomplete_failover` runs with an early put and a bare one, with and without the rule. model/carried.pml fails with `DELETE_PASSES_AN_OPEN_PUT`.
