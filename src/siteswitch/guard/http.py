"""The guard's operations as HTTP, on aiohttp: the parts that `siteswitch guard` and any website's own routes share."""

from siteswitch.frontends.http.bodies import MAX_BODY_BYTES, gather, receive, send
from siteswitch.frontends.http.finished import Wanted
from siteswitch.frontends.http.headers import checked_name, etag, parse_name, write_terms
from siteswitch.frontends.http.problems import Problem
from siteswitch.frontends.http.server import READS, WRITES, Front, allow, run

__all__ = [
    "MAX_BODY_BYTES",
    "READS",
    "WRITES",
    "Front",
    "Problem",
    "Wanted",
    "allow",
    "checked_name",
    "etag",
    "gather",
    "parse_name",
    "receive",
    "run",
    "send",
    "write_terms",
]
