"""What `status` and `check` know of both sites."""
