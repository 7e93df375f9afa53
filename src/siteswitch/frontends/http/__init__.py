"""The guard over HTTP. `siteswitch.guard.http` has the names that applications use."""
