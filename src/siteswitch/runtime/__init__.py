"""What every part runs on: the clock, tasks, batching, retries and counters. It knows no store and no message."""
