# While a site wrote alone, `status` called no transaction at risk

**Found by** an independent check of the operator's tools.

**How it showed.** Ten transactions were committed alone, and `at_risk_keys` was 0. The failover that followed lost all ten.

**Cause.** An adopted row was never counted, since its value is in the journal. But a lone site has the only copy of that too.

**Fix.** Such rows count while the writer is alone.

**Cost.** None.

**Test.** tests/simulation/test_at_risk.py.
