"""How the database tells the guard's calls from the application's, in one session. See sql/adopted/access.sql."""

import hashlib
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Proofs:
    secret: str = field(repr=False)
    challenge: str
    """The database's. It names the secret and the transaction."""

    def of(self, purpose: str) -> int:
        digest = hashlib.sha256(f"{self.secret} {self.challenge} {purpose}".encode()).digest()
        return int.from_bytes(digest[:8], signed=True)
