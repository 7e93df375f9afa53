"""The guard's files, behind S3's protocol. A bucket is a kind."""
