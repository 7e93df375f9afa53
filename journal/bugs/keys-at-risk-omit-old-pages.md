# The keys at risk left out pages that were copied long ago

**Found by** an independent check of the console (K228).

**How it showed.** 200 pages listed a logo, which was uploaded again while nothing was copied. `status` said "up to 1 key", and the failover left 201 unavailable.

**Cause.** [The count](keys-at-risk-omit-pages.md) forgot a page once both sites had verified it.

**Fix.** Each controller takes a census of its own site's links as it starts, and adds the journal's puts to that. It takes another once edits have been counted again for half as many rows, and at least 500,000.

| Other option | Why not |
| --- | --- |
| An index of links, or a count for each listed key | Every write would pay for a figure that is seldom read, and all pages that list a logo would wait for one row. |
| A search when `status` is asked | It reads every row, just when the operator cannot wait. |

**Cost.** Reasoned, not measured. The census works for a fifth of the time until it has read every head, which would be hours at the full size. Until then the figure is unknown, unless it is 0. Beyond 100,000 listed keys, keys share 4 million counters. With 400 million links, each key at risk would add about 100 too many.

**Test.** `test_the_keys_at_risk_include_pages_that_were_copied_long_ago`, in tests/simulation/test_at_risk.py.
