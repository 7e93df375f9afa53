# 0.6.1 would have opened a journal that it cannot read rightly

**Found by** reading, after [a safe intent became the decision](../safe-intents.md), and before any release had that.

**How it showed.** The keeper's tables had not changed, so neither had its format. An operator who went back to 0.6.1 would have met no refusal, and its failover leaves out every open transaction, which may now have been acknowledged.

**Fix.** A keeper stamps its file as format 3 as it opens it.

**Test.** `test_a_journal_of_0_6_1_opens_whole_and_is_then_refused_by_that_release`, in tests/journal/test_damage.py, runs the released code.
