"""How the harness's processes reach each other.

`calls` is all that a role sees. `caller` and `answerer` carry it over mutual TLS, in the format of `frames`; the
simulator carries it in memory. `https` is for the servers that people and applications reach.
"""
