# A page was served while its replaced file had lost its body

**Found by** a recorded check of Lorewiki's clients under faults.

**How it showed.** After a failover the file answered 503, and the page that listed it answered 200 and was in no report.

**Cause.** Any whole older revision met a link, although no reader could get it.

**Fix.** [One rule](../one-rule-for-links.md) judges a link. An older revision stands in only while the newest body is on its way to a standby. A failover's report posts a notice of each key that lacks its body, so held pages are checked again.

**Cost.** More pages answer 503 after a failover, and the report lists them.

**Test.** `test_a_page_is_unavailable_and_reported_while_a_later_upload_of_its_file_is` and `test_the_simulator_misses_each_safeguard`, in tests/simulation/test_link_rule.py.
