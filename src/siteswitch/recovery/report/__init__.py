"""The report of a failover: `cell` runs it, over the `window` of the journal, and `examine` judges each key."""
