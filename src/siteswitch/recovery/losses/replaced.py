"""A refill may list a write as lost, and then get back the one that had replaced it. So may a failover to the other
site, if that had received the later write."""

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.findings import by_key, end
from siteswitch.protocol.journal import SiteState
from siteswitch.protocol.lost_writes import replaced_before_its_restore
from siteswitch.protocol.transactions import is_row
from siteswitch.stores.cell import Cell

_LOOKED_AT = "refill whose findings were looked at"
_PAGE = 2_000


async def end_replaced(cell: Cell, peer: SiteState) -> None:
    """Ends such findings, once after each refill or move. Call it before the replacing revision can be retired."""
    record, after = await cell.rows.record(), None
    due = max(record.owed["rows"], peer.wrote_until if peer.rolled_back else 0)
    if not 0 < due <= record.mark("rows") or (await cell.rows.bookmarks()).get(_LOOKED_AT) == str(due):
        return
    while page := await cell.findings.findings(DAMAGE, ["open"], after=after, limit=_PAGE, each=True):
        await cell.findings.record(await _ended(cell, [line for line in page if line.restored_at]))
        after = page[-1].key, DAMAGE
    await cell.rows.set_bookmark(_LOOKED_AT, str(due))


async def _ended(cell: Cell, findings: list[Finding]) -> list[Finding]:
    lines, ended = by_key(line for line in findings if not is_row(line.key)), list[Finding]()
    for key, head in (await cell.rows.heads(list(lines)))[1].items():
        if beneath := [line for line in lines[key] if line.version < head.version]:
            history = await cell.rows.history(key, data=False)
            ended += (end(line, ending) for line in beneath if (ending := replaced_before_its_restore(line, history)))
    return ended
