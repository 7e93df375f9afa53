# The judge called planted losses false alarms

**Found by** CI, once, in `test_the_whole_sequence_keeps_every_promise`.

**How it showed.** `few_false_alarms` failed on five files. They were the five that the run had deleted from the survivor's bucket, to see that the report comes to list them.

**Cause.** This was a fault of the check, and the report was right. The judge counts any line about a key that no client used as a false alarm. The scrubber usually finds the planted files after the first report, but here it took 0.3 s.

**Fix.** The run records each file that it removes. The judge accepts a `dangling` line for exactly that key at that site, and nothing else.

**Cost.** None.

**Test.** `test_a_line_about_a_key_that_no_client_used_is_true_only_of_a_planted_loss` in tests/judge/test_checker.py.
