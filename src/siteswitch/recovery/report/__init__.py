"""The report of a failover: `write` runs it, over the `window` of the journal, and `examine` judges each key."""
