"""The harness: moves a website between two data centers and accounts for every key."""
