"""The process that hosts one role: `siteswitch serve`."""
