# The report called a page repaired while both sites answered 503

**Found by** an independent check of an operator's first days.

**How it showed.** A lost file was uploaded again, so the rejoin made a conflict of it. The line of the page that listed it said "repaired, with nothing lost", and `explain` named no file.

**Cause.** Repairs and `explain` each left conflicts out when they judged a link, and reads did not.

**Fix.** All use [one rule](../one-rule-for-links.md). The line still ends as `restored`, since nothing is left for a repair to do, but its note names the conflict. The summary counts such keys apart for as long as they wait, and `explain` says what for.

**Cost.** While anything is open or in conflict, a report's totals read its restored lines.

**Test.** `test_a_page_that_waits_for_a_conflict_is_counted_apart_and_names_it`, in tests/simulation/test_link_rule.py.
