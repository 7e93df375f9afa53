"""The blob store, on S3."""
