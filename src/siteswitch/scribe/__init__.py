"""The scribe orders a site's intents, and is the one that opens an epoch: by takeover, switch or failover."""
