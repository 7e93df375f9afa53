# The generated Prometheus scraped no HTTP guard (K335)

**Found by** an independent check of the operator's first days.

**How it showed.** With the default `local`, no guard was a target, so the alert for failing requests could never fire. With `0.0.0.0`, that was the target.

**Cause.** The guard served its metrics only where it served the application.

**Fix.** The guard takes `--http`, as the gateway does. Its unit serves the probes and the metrics on port 7501 of the machine's `host`, and Prometheus is given that.

**Cost.** One more open port, which serves no data.

**Test.** `test_each_guard_is_scraped_at_its_machine` in `tests/cli/test_inventory.py`, and `tests/packaging/test_from_inventory.py`.
