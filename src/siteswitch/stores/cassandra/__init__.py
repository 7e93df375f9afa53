"""The content store, on Cassandra."""
