# The report of a rejoin's or a give-up's id was empty and "complete"

**Found by** an independent check of an operator's first days.

**How it showed.** Both commands print their counts above their own id. `report --operation` with that id listed no key, and exited 0.

**Cause.** The look-up took any operation, and summed the findings that were filed under it.

**Fix.** An operation that has no report is refused, and the refusal names the latest report.

**Cost.** None.

**Test.** `test_only_a_failover_or_an_audit_has_a_report`, in tests/api/test_http.py.
