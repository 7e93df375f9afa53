"""The link between places: one process that relays every TCP connection from one place to another."""
