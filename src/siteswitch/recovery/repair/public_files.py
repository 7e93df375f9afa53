"""A write that is given up may have made its file private. So what it leaves behind is public only on proof."""

from collections.abc import Iterable

from siteswitch.guard.errors import ConditionFailed
from siteswitch.protocol.cases import Finding, newest_by_key
from siteswitch.protocol.findings import OPEN, Ending
from siteswitch.protocol.keys import Key, Revision, Write
from siteswitch.protocol.objects import is_public, made_private
from siteswitch.protocol.requests import giving_up
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.repair.means import Means, over, runs_of_rows
from siteswitch.replication.bodies import body_size
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.window import each_by_size

_AT_ONCE = 64


def rolled_back(version: Version, *, withdrawn: bool) -> Ending:
    return Ending("given_up", f"rolled back to {show(version)}{', and made private' if withdrawn else ''}")


async def withdraw_beneath(means: Means, given_up: Iterable[Finding]) -> dict[Key, Ending]:
    """Makes private the public files that these lost writes would uncover. Their findings must not end before."""
    stores, lost = means.site.stores, newest_by_key(given_up)
    heads = {key: head for key, head in (await stores.heads(lost)).items() if head.body and head.version < lost[key]}
    remedies: dict[Key, Ending] = {}

    async def withdraw(file: Revision) -> None:
        key = file.key
        try:
            write = Write(made_private(file), request=giving_up(lost[key]), dated=True)
            write, rows = await over(stores, heads[key], write), (await means.stranded([key])).get(key, {})
            if not all(version in rows and is_public(rows[version]) for version in {*write.waived, lost[key]}):
                written = (body := await means.body_of(file)) and await means.write(write, body)
                remedies[key] = rolled_back(file.version, withdrawn=True) if written else OPEN
        except (ConditionFailed, *FAULTS):
            remedies[key] = OPEN

    for run in runs_of_rows(heads.values(), lambda head: [head]):
        files = await stores.revisions((head.key, head.version) for head in run)
        await each_by_size(filter(is_public, files), body_size, withdraw, _AT_ONCE)
    return remedies
