"""Brings one store up to date with a batch of the journal. Auditors, a switch and a failover all work through this."""
