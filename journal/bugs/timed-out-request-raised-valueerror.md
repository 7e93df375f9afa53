# A request that timed out at a busy Cassandra raised ValueError

**Found by** reading the logs of [forty cells' rejoin](../full-size/first-runs.md).

**How it showed.** Five cells' repairs ended with "Set of Tasks/Futures is empty", and began again with nothing recorded. The copying of content and the early repair's probes met it too.

**Cause.** The budget for repeats refused to send the failed request to another node. The loop went on all the same, since nodes were left untried, and waited on no request.

**Fix.** The loop ends, and the caller gets the node's failure as a `StoreError`. No release had the budget.

**Cost.** None.

**Test.** `test_a_request_that_times_out_at_its_node_with_no_repeat_left_fails_as_the_store` in tests/stores/test_endpoints.py.
