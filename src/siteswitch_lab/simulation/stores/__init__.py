"""The stores in memory. They pass the same contract suite as the real ones, and each call is one atomic step."""
