"""Auditors follow the journal and make their site's stores agree with it."""
