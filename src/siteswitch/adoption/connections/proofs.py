"""How the database tells the guard's calls from the application's, in one session. See tables/sql/access.sql."""

import hashlib
import secrets

_PURPOSES = ("note", "read", "seal")


class Proofs:
    """Random numbers for one transaction, of which the database gets only the digests beforehand."""

    def __init__(self, challenge: str) -> None:
        """The challenge is the database's, and names the transaction and its server."""
        self.challenge = challenge
        self._proofs = {purpose: int.from_bytes(secrets.token_bytes(8), signed=True) for purpose in _PURPOSES}
        texts = (f"{challenge} {purpose} {proof}" for purpose, proof in self._proofs.items())
        self.digests = [hashlib.sha256(text.encode()).digest() for text in texts]

    def of(self, purpose: str) -> int:
        return self._proofs[purpose.partition(" ")[0]]
