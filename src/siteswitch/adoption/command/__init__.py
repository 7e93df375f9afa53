"""`siteswitch adopt`, a step to a file."""
