# The auditors can starve a store that is barely enough (open)

**Found by.** A review of the project's own records.

**How it showed.** `drill famished-content` gives the writer's Cassandra 12% of a core. In one run 2,312 of 2,449 writes failed, and the auditors had not caught up in 240 s. Nothing was lost or served wrongly, and the switch that followed was `done`.

**Cause.** There are two. At 12% the store fails the writes by itself: with the writer's auditors dead for a minute, 437 of 641 failed, and Java's compiler took about two fifths of the store's time. At 25% it bears them alone, and then fails them in bursts beside the auditors, whose limiter lets answers get 0.5 s late.

**Fix.** None. We tried three limiters at 25%, once each, at load averages of 100 to 180, and watched for 80 s:

| The window | Writes that failed | Caught up |
| --- | --- | --- |
| As it is | 180 of 857 | In about 50 s |
| Starts at its narrowest. At 0.19 s late it narrows, rests and stops the sweeps. | 0 of 861 | In about 40 s |
| Starts so, and only narrows at 0.19 s | 207 of 848 | No |
| Starts so, and narrows and rests at 0.19 s | 302 of 844 | No |

The second is the one to try next. It was not kept, since one run shows little, and on a busy machine it would put off the removal of deleted bodies for 10 s after any late answer. It cannot help at 12%.
Nor did [a window for clients' bodies](../overload.md): with it, 2,274 of 2,414 writes failed, in one run at load averages of 50 to 170.

**A rejoin beside such a store ends.** In the simulator, the old site's content store served 0.1, 2 or 10 bodies a second, with 60 pages to copy and about 2 more writes a second. The first two rejoins ended `needs_attention` after 181 and 196 s, naming the store, and were `done` once it was freed. The third was `done` in 16 s. tests/simulation/test_starved_rejoin.py keeps the second.

**Cost.** None.

**Test.** `test_the_auditors_catch_up_beside_writes_on_an_eighth_of_a_core`, in tests/drills/test_all.py, is expected to fail. `starved-content` stays at 35%.
