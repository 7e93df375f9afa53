# Taking an authority out did not end the connections under it

**Found by.** A review of the project's own records.

**How it showed.** Over real TLS, a caller went on being answered after its authority had left the server's `ca_file`, and a server went on being believed.

**Cause.** Certificates were checked only at the handshake.

**Fix.** Each end looks at its files twice a second. When an authority has gone, new calls take a new connection, and each earlier one is closed 10 s later whatever its peer does. Wills are dropped, and their owners leave them again. Replacing only a certificate shuts nobody out, since whoever the authority signed for can connect anew.

**Cost.** A call that is still open after those 10 s fails, as on any lost connection. Connections to stores are not renewed.

**Test.** `test_taking_an_authority_out_ends_the_connections_under_it` and the next, in tests/test_network.py.
