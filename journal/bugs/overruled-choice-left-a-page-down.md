# An overruled choice left a page unavailable

**Found by** an independent check of interrupted repairs, at `35bcc30`.

**How it showed.** An operator kept a file's stranded write, a page listed it, and a failover lost both. The operator then kept the current file. The page was replayed, and answered 503 at both sites for good.

**Cause.** The repair wrote a page again only if the version that it listed had been given up. This one had ended as `removed`, so it went on waiting.

**Fix.** A listed version is awaited only until its lost write has ended, in whatever way.

**Cost.** None.

**Test.** `test_a_page_is_served_though_it_lists_a_choice_that_was_overruled`, in tests/simulation/test_second_faults.py.
