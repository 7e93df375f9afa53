# A drain passed over a body store that its auditor had not been given

**Found by** an independent reading of [the one applier](../one-applier.md), whose first version gave the same fault to the followers.

**How it showed.** During a rolling restart that adds a content store, an auditor still has the old configuration. Its drain checked only the stores that it knew, and so vouched for pages whose content it had never looked for.

**Fix.** The applier goes by the stores that a batch's writes name. If the process lacks one, that step fails, so the watermark stands still and a switch aborts.

**Test.** tests/simulation/test_applier.py.
