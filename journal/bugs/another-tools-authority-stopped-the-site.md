# A new authority from another tool stopped both sites (K329)

**Found by** an independent check of other systems' bug reports.

**How it showed.** The authority's key identifier was a shortened SHA-256. `init` exited 0 at each step, and then no node accepted another.

**Cause.** The certificates named their authority by a SHA-1 of its key, and OpenSSL looks for the authority's own identifier. `init` tried nothing that it wrote.

**Fix.** The authority's own identifier is copied. `init` also makes the handshake of two nodes in memory, with the product's own TLS contexts, for each certificate that it writes or keeps. So an expired authority, or one that may not sign, is refused, and a bad certificate of 0.7.0 is replaced.

**Cost.** One handshake for each machine, at each `init`.

**Test.** `test_an_authority_of_another_tool_signs_certificates_that_verify` and `test_an_authority_that_no_node_would_accept_is_refused` in `tests/cli/test_inventory.py`.
