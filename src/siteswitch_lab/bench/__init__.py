"""Benchmarks. Each is one module with a click command, listed in `cli`. A figure counts only with a pass."""
