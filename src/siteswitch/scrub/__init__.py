"""The scrubber compares each cell's rows with its stores. It also does an audit's work, and names a full copy's.

| Module | Job |
| --- | --- |
| `compare` | The decisions, with no I/O |
| `walk` | What all walks share: their terms, their pages and their findings |
| `listing` | Which bodies a store lists, as tokens |
| `by_rows` | Sorts the rows by a listing of just their names, in a child process |
| `bodies`, `links`, `strays`, `rows`, `caches` | One walk each |
| `foreseen_links` | Notes the links while a failover's comparison runs, so that their walk reads few rows |
| `mend` | Fetches a damaged body from the other site, or reports it |
| `mender` | When to mend what nobody asked about, and when to stop trusting a store |
| `copy` | The full copy |
| `running` | Keeps a failover's walks going between the controller's calls |
| `scrubber` | When an auditor walks, and its answers to calls |
"""
