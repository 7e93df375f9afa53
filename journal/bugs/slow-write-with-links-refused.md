# A slow write that listed a file was refused

**Found by** CI, on a loaded machine: the drill `rolling-restart` had three failed writes, against O5.

**How it showed.** The drill `harmless-commands` had one write refused in the same way. For a second and a half, every page that listed a file got 503, while all other writes succeeded. Writes were taking about 0.5 s.

**Cause.** [Our own fix](k32-page-lists-undone-file.md), which was never released, takes no link from a database whose marks are below the guard's floors. But the links are looked up while the body is stored, and were
judged afterwards. The floors rise all the time, so after a slow body they had passed an answer that was right when it was given. We did not have the 503's text: the record pointed to the links, and the simulator then showed the refusal every time.

**Fix.** Such an answer is asked for again, and held to the floors that were known before it was asked. Reads already look again in this way.

**Cost.** One more query for such a write.

**Test.** `test_a_slow_write_that_lists_a_file_is_not_refused_because_the_watermarks_moved` in tests/simulation/test_replaced_databases.py.
