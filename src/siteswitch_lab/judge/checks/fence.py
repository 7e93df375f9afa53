"""One writer per epoch, nothing acknowledged behind the fence, and nothing seen that was refused."""

from siteswitch_lab.judge.history import History, Staircase
from siteswitch_lab.judge.record import epoch_of, show_version
from siteswitch_lab.judge.verdicts import ONE_WRITER, Ledger


def check(history: History, ledger: Ledger) -> None:
    newest_epoch = Staircase((min(claim.values()), epoch) for epoch, claim in history.claims.items())
    for epoch, claim in history.claims.items():
        if len(claim) > 1:
            ledger.offend(ONE_WRITER, None, f"epoch {epoch} has two writers: {' and '.join(sorted(claim))}")
    for call in history.first_acknowledgements:
        epoch, key = epoch_of(call.version), (call.kind, call.key)
        claim = history.claims[epoch]
        if len(claim) > 1 and claim[call.site] > min(claim.values()):
            ledger.offend(ONE_WRITER, key, f"{call.site} acknowledged {show_version(call.version)} in another's epoch")
        elif call.epoch not in (epoch, None):
            ledger.offend(ONE_WRITER, key, f"{show_version(call.version)} was acknowledged in epoch {call.epoch}")
        elif (newest := newest_epoch.before(call.sent)) > epoch:
            why = f"{call.site} acknowledged {show_version(call.version)}, sent at {call.sent:.3f} s"
            ledger.offend(ONE_WRITER, key, f"{why}, when epoch {newest} was already open")
    for key, key_history in history.keys.items():
        for write in key_history.writes.values():
            if write.versions and write.refused:
                first = write.calls[0]
                why = f"a write refused with {first.status} by {first.site} at {first.end:.3f} s"
                ledger.offend(ONE_WRITER, key, f"{why} was read as {show_version(min(write.versions))}")
    ledger.evidence["acknowledged writes"] = len(history.first_acknowledgements)
    ledger.evidence["epochs with writes"] = len({epoch_of(call.version) for call in history.first_acknowledgements})
    ledger.evidence["writes turned away"] = sum(
        call.method != "GET" and (call.redirects > 0 or call.status in (307, 503)) for call in history.record.calls
    )
