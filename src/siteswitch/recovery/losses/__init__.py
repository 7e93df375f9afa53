"""Keeps each lost write listed, and its stranded copy whole, until it is known to have ended."""
