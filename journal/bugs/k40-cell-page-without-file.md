# K40: in cells, a held page was served after its file had gone

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** Both processes answered 200 for as long as they were watched.

**Cause.** Nothing told a process that held a page about a file in another cell.

**Fix.** Whoever finds the loss posts a notice to every cache node. This was mended in the work that followed 0.4.0,
before the bug was listed.

**Cost.** See [notices](../notices.md).

**Test.** tests/guard/test_held_in_cells.py.
