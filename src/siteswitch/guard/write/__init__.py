"""The write path: from an intent to its acknowledgement."""
