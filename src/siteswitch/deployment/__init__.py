"""Everything that a deployment's machines need, written from one inventory."""
