# An export to a full disk exited 120, and a log had lines that were not JSON (K338)

**Found by** an independent check of the operator's first days.

**How it showed.** `report --format csv` on a full disk printed tracebacks. A refused switch put Python's warning of a coroutine that was never awaited in a controller's log, as plain text.

**Cause.** The unwritten lines stayed in the buffer, and failed again as Python exited. Warnings did not pass through the logger.

**Fix.** The command says that its output is not whole, drops the rest and exits 6. Nodes log warnings as they do all else.

**Cost.** None.

**Test.** `test_output_to_a_full_disk_ends_with_a_sentence_and_a_documented_code` in `tests/api/test_client.py`, and `tests/cli/test_logs.py`.
