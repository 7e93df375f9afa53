"""The process that hosts one role: `siteswitch node`."""
