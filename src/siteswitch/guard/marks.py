"""The headers by which a client's reads are tied to its writes, in every front end that speaks HTTP."""

import re
from collections.abc import Mapping

SITE = "Siteswitch-Site"
"""It marks a read that only the writer may answer."""
IMPATIENT = "Siteswitch-Impatient"
"""A load balancer that would ask the other site after a 503 names its own, which then waits for no body to arrive."""
EPOCH = "Siteswitch-Epoch"
"""The answer to a write gives it, and a marked read may bring it back. See `Guard.expect_writer`."""


def epoch_in(headers: Mapping[str, str]) -> int:
    """0 if they name none, which is always safe."""
    return int(named) if re.fullmatch(r"[0-9]{1,7}", named := headers.get(EPOCH, "")) else 0


def may_acknowledge(status: int) -> bool:
    """Only such an answer gives an epoch. After a 307 or a 308, the write's own answer comes from elsewhere."""
    return status < 400 and status not in (307, 308)
