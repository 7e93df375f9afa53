"""A replica that is stalled when its primary is killed lacks commits that got no answer, and may have been read."""

import zlib
from collections.abc import Iterator
from typing import NamedTuple

from siteswitch_lab.judge.availability import recorded_quorums
from siteswitch_lab.judge.record import Call, Record, Step


class StalledTakeover(NamedTuple):
    site: str
    shard: int
    shards: int
    stall: Step
    kill: Step

    def may_undo(self, call: Call) -> bool:
        """The write was at that very database during the stall, and got no answer."""
        here = call.site == self.site and zlib.crc32(f"{call.kind}/{call.key}".encode()) % self.shards == self.shard
        meanwhile = self.stall.start < call.end and call.sent < self.kill.end
        return here and meanwhile and not (call.acknowledged or call.refused)


def stalled_takeovers(record: Record) -> Iterator[StalledTakeover]:
    databases = [quorum for quorum in recorded_quorums(record) if quorum.role == "rows"]
    for database in databases:
        of_site, stalls = [other for other in databases if other.place == database.place], dict[str, Step]()
        for step in record.steps:
            named = {*database.nodes} & {*step.args}
            stalls = {node: stall for node, stall in stalls.items() if node not in named}
            for stall in stalls.values() if named and step.name == "kill" else ():
                yield StalledTakeover(database.place, of_site.index(database), len(of_site), stall, step)
            if step.name == "pause":
                stalls |= dict.fromkeys(named, step)
