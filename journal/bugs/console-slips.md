# Five slips of the console

**Found by** an independent check of the console (K217).

**How it showed.** A dialog stayed armed with its controller dead, a trailing space spoiled a search, a curly quote was blamed on the controller, comparing again erased the reason, and Next stayed at the bottom.

**Cause.** None of these cases was handled.

**Fix.** Each now is.

**Cost.** A search ignores spaces at its ends.

**Test.** `test_a_dialog_is_disarmed_when_its_controller_dies` and `test_a_token_with_a_curly_quote_is_named_as_the_cause`. The other three are in `test_comparing_again_keeps_the_typed_reason`, `test_a_search_ignores_case_and_leaves_the_export_whole` and `test_a_large_report_is_paged_searched_and_exported`.
