"""One module for each group of promises. Each reads a `History` and writes evidence and offences in a `Ledger`."""
