"""Reads the JSON of `bench steady`, and prints what ../write-cost.md quotes."""

import json
import sys

result = json.load(sys.stdin)
usual = next(result[load] for load in ("standard", "rough", "heavy") if load in result)
print(result["verdict"], usual, "hot page", result["hot_page"]["latency_ms"])
