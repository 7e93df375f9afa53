"""The cache, on Valkey or Redis."""
