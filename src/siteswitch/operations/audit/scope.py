"""What the parts of an audit share: which sites and versions it may judge, and where its findings go."""

import contextlib
from collections import Counter
from collections.abc import Sequence
from typing import TypeVar

from siteswitch.operations.audit.walker import Walker
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import State, whole_through
from siteswitch.protocol.messages import Call
from siteswitch.runtime.faults import FAULTS

Answer = TypeVar("Answer")


def _membership(state: State) -> object:
    return {name: (site.standing, site.required.get("rows")) for name, site in state.sites.items()}


class Scope:
    def __init__(self, run: Run, state: State, keys_per_s: float) -> None:
        self.run, self.site = run, run.site
        self.acting = not run.operation.order.dry_run
        self.sites = {self.site.name: self.site.stores}
        """The members' stores, this site's first."""
        if state.sites[self.site.peer_name].standing == "member":
            self.sites[self.site.peer_name] = self.site.peer
        self.marks = {name: state.sites[name].marks for name in self.sites}
        self.horizon = min(map(whole_through, self.marks.values()))
        """Every write up to here had been settled and verified when the audit began. Later ones are not judged."""
        self.predicted: Counter[str] = Counter()
        self.walker = Walker(run, keys_per_s, self.confirm)
        self._membership = _membership(state)

    def confirm(self) -> None:
        """A failover, or rows that went back in time, would make what the audit saw before it a false guide."""
        state = self.site.journal.state
        if state.failover or _membership(state) != self._membership:
            next_step = "Run it again once `status` shows both sites caught up."
            raise Ended("needs_attention", "A site failed over, rejoined or lost rows during the audit.", next_step)

    async def report(self, findings: Sequence[Finding]) -> None:
        """A key has one line, so one that is open is not replaced by the news of a lesser repair."""
        if not findings:
            return
        self.confirm()
        if not self.acting:
            self.predicted.update({finding.key: finding.finding for finding in findings}.values())
            return
        casebook, keys = self.site.stores.casebook, [finding.key for finding in findings]
        unsettled = {f.key for f in await casebook.findings(self.run.operation.id, ["open"], keys=keys)}
        await casebook.record([finding for finding in findings if finding.key not in unsettled])

    async def ask_peer(self, call: Call[Answer], timeout_s: float) -> Answer:
        """The other site's controller reads its own bodies, so that only what it makes of them crosses the link."""
        *others, last = self.site.config.places[self.site.peer_name].controllers
        for controller in others:
            with contextlib.suppress(*FAULTS):
                return await self.site.network.call(controller, call, timeout_s)
        return await self.site.network.call(last, call, timeout_s)
