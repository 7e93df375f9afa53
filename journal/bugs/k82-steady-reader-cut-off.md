# A steady slow download was cut off

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** A client that read 12 KiB a second got about 3.8 of 6.3 MB.

**Cause.** Progress was seen only when the kernel took another write, which can take minutes.

**Fix.** Every 5 s the connection looks at how many bytes the client has yet to acknowledge. A full room [refuses new transfers](../slow-clients.md)
and no longer drops those that move.

**Cost.** Large responses get 503 while the room is full.

**Test.** `tests/lorewiki/test_plain_reads.py::test_a_slow_reader_is_dropped_only_once_it_stops_and_others_are_refused_for_want_of_room`.
