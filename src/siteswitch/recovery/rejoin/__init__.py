"""The data steps of a rejoin: what the old site wrote unseen is found, set aside and undone."""
