# A lone primary that lost its disk took its last bare puts with it

**Found by** the drill `restarted-replica --replication journal`, which failed three rules.

**How it showed.** A primary dropped its frozen replica, acknowledged writes alone, and lost its disk. In the last run before the fix, 11 acknowledged puts had to be given up.

**Cause.** Drills carry no puts unless they are told to. A bare put's row was then only on that disk: the replica was frozen, no parcel existed, and the standby's auditors fetch a row only after its outcome is safe.

**Fix.** After a bare put has committed, the guard asks the primary whether it has a synchronous replica. If not, the put is acknowledged only once the standby's watermark for rows has passed it, and gets 504 after 5 s. The question comes after the commit, since the replica can be dropped while a commit waits for it. It is asked only if `primary` lists several hosts.

| The drill, at load averages of 65 to 115 | Writes given up | Of those, acknowledged | Verdict |
| --- | --- | --- | --- |
| Before | 19 | 11 | fail |
| Waiting unless the standby is out or silent | 21 | 0 | fail |
| **Waiting unless it trails by 5 s** | 22 and 17 | 0 and 0 | pass, twice |

The first version would have answered 504 for as long as a living standby lagged. Its run failed two rules, which the second version can fail too. A client had read a put that then got 504 and was given up, as the guarantees allow. And the give-up wrote a page again that listed such a file. The checker was not changed.

**What stays open.** If the standby's slowest cell already trails by 5 s, or it has yet to rejoin, a bare put is acknowledged with one copy. To refuse it would stop the cell's writes at two faults, to save them from a third. `at_risk_seconds` makes that choice. A parcel with only the row would need neither, and is a change to the protocol that was not built.

**Cost.** One more query for each batch of bare puts, beside the wait for their outcome. While a primary is alone, a bare put took a median of 0.7 to 1.0 s for 0.3 s, and up to 3.1 s in the first seconds. If the standby stops then, such puts get 504 for about 5 s. Carried and forwarded puts are as before.

**Test.** `test_only_a_bare_put_at_a_lone_primary_waits_for_the_standby` and `test_a_lone_primary_goes_on_once_the_standby_has_been_lost_for_five_seconds`, in tests/simulation/test_lone_primaries.py, and the drill.
