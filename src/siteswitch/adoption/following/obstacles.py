"""A client of the standby may hold a lock that arriving rows need. sql/obstacles.sql says for how long."""

import logging

from siteswitch.adoption.tables.database import Tables

log = logging.getLogger(__name__)
EVERY_S = 0.5


async def end_obstacles(tables: Tables, *, for_failover: bool = False) -> None:
    for user in await tables.end_obstacles(for_failover=for_failover):
        log.warning("ended a session of the user %r, which held up %s", user, "a failover" if for_failover else "rows")
