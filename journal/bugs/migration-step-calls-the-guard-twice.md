# A migration's step that calls the guard takes effect twice

**Open.** No fix has been tried, and it has no test yet.

**Found by** reading the code, while [a second run's changes of files](second-run-of-a-migration-changes-files.md) were being fixed. It has not been shown on a lab.

**Cause.** If the writes move between the two sites' `migrate`, the second run is at a site that writes. Django's storage knows that it is in a second run, and changes no file. A step that calls `guard().put` or `delete` itself passes no such check.
