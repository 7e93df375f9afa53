"""The intent journal: the keepers that hold it, and the client that reads it."""
