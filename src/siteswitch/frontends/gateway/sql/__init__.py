"""One client's conversation with PostgreSQL, with no I/O. `session.Session` takes bytes in and gives bytes out."""
