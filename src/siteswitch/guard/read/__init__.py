"""The read path: which version of a key is current, and its bytes."""
