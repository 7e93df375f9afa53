"""Repairs one page of open findings. Every step is conditional or idempotent, so two may run at once, or again.

A stranded write is replayed only if its key has not changed, which the row transaction itself checks. Nothing here
overwrites a newer write or crosses a delete.
"""

import contextlib
import hashlib
import pkgutil
from collections.abc import Sequence

from msgspec.structs import replace

from siteswitch.catchup.bodies import body_size, missing_bodies
from siteswitch.guard.errors import ConditionFailed, GuardError, Overtaken, WrongSite
from siteswitch.guard.writes import Receipt, Writer
from siteswitch.payload import Payload
from siteswitch.protocol.cases import LOST, Failover, Finding, FindingState
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Condition, Head, Key, Link, Revision, Write
from siteswitch.protocol.messages import Distrust
from siteswitch.protocol.versions import Version, show
from siteswitch.site import Site
from siteswitch.stores.base import Garbage
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import broken_links, load_body, with_broken_links
from siteswitch.waiting import FAULTS, each, each_by_size

_SMALL_BYTES = 256 << 10
_SETTLED = ("restored", "removed")


def request_for(action: str, version: Version) -> bytes:
    return hashlib.sha256(f"{action} {version}".encode()).digest()[:16]


class Repairer:
    def __init__(self, site: Site, writer: Writer, peer: Stores | None, *, give_up: bool = False) -> None:
        """`peer` is the other site's stores if it has rejoined and answers."""
        self._site, self._stores, self._peer, self._writer, self._give_up = site, site.stores, peer, writer, give_up
        self._everywhere = [site.stores, peer] if peer else [site.stores]

    async def repair(self, findings: Sequence[Finding]) -> list[Finding]:
        """The findings that have ended, in their new states."""
        ended = await self._replay([finding for finding in findings if finding.finding in LOST])
        ended += [replace(f, state="restored") for f in findings if f.finding not in LOST]
        by_version = sorted(ended, key=lambda finding: finding.version)  # A key may have several.
        # Whatever the key is left at must be fit to serve, or its finding stays open.
        theirs = await self._found_elsewhere(ended)
        remedies = await self._make_whole({f.key: f.version for f in by_version}, at_peer=bool(theirs))
        if not self._peer:
            ended = await self._without_peer(ended, theirs)
        return [
            replace(finding, state=remedy[0], note=remedy[1]) if remedy and finding.finding not in LOST else finding
            for finding in ended
            if (remedy := remedies.get(finding.key)) is None or remedy[0] != "open"
        ]

    async def _found_elsewhere(self, findings: list[Finding]) -> set[str]:
        """Their operations, but for failovers to this site, which found only what this site lacks."""
        theirs = set()
        for id_ in dict.fromkeys(finding.operation for finding in findings):
            operation = await self._stores.casebook.operation(id_)
            if not (operation and isinstance(operation.order, Failover) and operation.order.to == self._site.name):
                theirs.add(id_)
        return theirs

    async def _without_peer(self, findings: list[Finding], theirs: set[str]) -> list[Finding]:
        """A finding of the other site's is the only record of what that site lacks.

        So it stays open until that site can be checked, or else that site must check all its bodies if it returns.
        """
        site = self._site
        if not self._give_up and site.journal.state.sites[site.peer_name].standing != "abandoned":
            return [finding for finding in findings if finding.operation not in theirs]
        for store in self._stores.bodies if theirs else ():
            await site.journal.amend(Distrust(site.peer_name, store))
        return findings

    # Stranded writes.

    async def _replay(self, findings: Sequence[Finding]) -> list[Finding]:
        keys = [finding.key for finding in findings]
        stranded: dict[Key, dict[Version, Revision]] = {}
        for stores in self._everywhere:
            for revision in await stores.stranded(keys):
                stranded.setdefault(revision.key, {})[revision.version] = revision
        requests = await self._requests(stranded)
        others: dict[Key, list[Finding]] = {}
        for other in await self._stores.casebook.findings(keys=keys, limit=100 * len(keys)) if keys else ():
            if other.finding in LOST:
                others.setdefault(other.key, []).append(other)
        heads = await self._stores.heads(keys)
        ended: list[Finding] = []

        def newest(finding: Finding) -> Revision | None:
            earlier = max((o.version for o in others.get(finding.key, ()) if o.version < finding.version), default=0)
            found = [r for r in stranded.get(finding.key, {}).values() if earlier < r.version <= finding.version]
            return max(found, key=lambda revision: revision.version, default=None)

        async def one(finding: Finding) -> None:
            revision = newest(finding)
            with contextlib.suppress(*FAULTS):
                since = [other for other in others.get(finding.key, ()) if other.version >= finding.version]
                if result := await self._settle(finding, revision, requests, heads.get(finding.key), since):
                    ended.append(replace(finding, state=result[0], note=result[1]))

        await each_by_size(findings, lambda finding: body_size(newest(finding)), one, 500, _SMALL_BYTES)
        return ended

    async def _requests(self, stranded: dict[Key, dict[Version, Revision]]) -> dict[Version, Intent]:
        wanted = [(key, version) for key, revisions in stranded.items() for version in revisions]
        found = await self._stores.by_shard(wanted, lambda o: o[0], lambda rows, p: rows.lost([o[1] for o in p]))
        return {loss.intent.version: loss.intent for part in found for loss in part}

    async def _settle(
        self,
        finding: Finding,
        revision: Revision | None,
        intents: dict[Version, Intent],
        head: Head | None,
        since: list[Finding],
    ) -> tuple[FindingState, str] | None:
        later = any(other.version > finding.version for other in since)
        # If the old site's rows are intact, a write that is not among them never committed.
        peer_state = self._site.journal.state.sites[self._site.peer_name]
        intact = self._peer is not None and peer_state.required.get("rows", 0) < finding.version
        known = (revision and revision.version == finding.version) or (finding.finding == "maybe_lost" and intact)
        if revision and (known or self._give_up):
            intent = intents.get(revision.version) or Intent(revision.key, revision.version)
            if result := await self._replay_one(revision, intent, later):
                return result if known or result[0] == "conflict" else ("given_up", result[1])
        elif known:
            return "removed", "it was never committed"
        # Its own site sweeps the row and the body of a write that it deleted afterwards.
        wanted = revision.version if revision and known else finding.version
        deleted_since = self._peer and head and head.last_delete > wanted
        # A site that was given up on may come back with an older finding, whose write has been let go.
        given_up = self._peer and any(other.state == "given_up" for other in since)
        # Or with its own finding of a write that was reported again, and settled, while it was away.
        settled = [o for o in since if self._peer and o.version == finding.version and o.state in _SETTLED]
        if (deleted_since or given_up or settled) and not (
            revision and known and (not revision.body or await self.body_of(revision))
        ):
            if settled:
                return settled[0].state, settled[0].note
            return ("removed", "it was deleted afterwards") if deleted_since else ("given_up", "with a later finding")
        if not self._give_up:
            return None
        return "given_up", f"left at {show(head.version)}" if head and not head.deleted else "removed"

    async def _replay_one(self, revision: Revision, intent: Intent, later: bool) -> tuple[FindingState, str] | None:
        body = await self.body_of(revision)
        if revision.body and body is None:
            return None
        origin = (intent.request and intent.origin) or intent.first_version
        # With a later stranded write waiting, only a resend can have restored this one: the condition cannot hold.
        condition = Condition(one_of=()) if later else Condition(below=revision.version)
        try:
            receipt = await self._write(
                Write(revision, condition, intent.request or request_for("replay", origin), origin), body
            )
        except ConditionFailed:
            if revision.body and body:
                await self._stores.bodies[revision.body.store].put((revision.key, revision.version), body)
            await self._stores.copy_in([revision])
            return "conflict", f"the stranded write is {show(revision.version)}"
        return ("restored", f"{show(revision.version)} was replayed") if receipt else None

    async def _write(self, write: Write, body: Payload | None, links: Sequence[Key] = ()) -> Receipt | None:
        """None if it should be tried again later."""
        try:
            return await self._writer.write(write, body, links)
        except Overtaken as error:
            raise ConditionFailed from error
        except (ConditionFailed, WrongSite):
            raise
        except GuardError:
            return None

    async def body_of(self, revision: Revision) -> Payload | None:
        """Rendered again if that gives the same bytes, which spares the link; else from whichever site has it."""
        if revision.body is None:
            return None
        if (rendered := self._render(revision)) and rendered.matches(revision.body):
            return rendered
        for stores in self._everywhere:
            if payload := await load_body(stores, (revision.key, revision.version), revision.body):
                return payload
        return None

    def _render(self, revision: Revision) -> Payload | None:
        render = self._site.config.kinds[revision.key[0]].render
        return Payload(pkgutil.resolve_name(render)(revision.data)) if render else None

    # Dangling rows.

    async def _make_whole(self, found_at: dict[Key, Version], *, at_peer: bool) -> dict[Key, tuple[FindingState, str]]:
        """What became of the keys that were not whole or are gone."""
        heads = await self._stores.heads(found_at)
        # A head written since the finding is the auditors' to look after, like any other write.
        suspect = [head for key, head in heads.items() if head.version <= found_at[key]]
        remedies: dict[Key, tuple[FindingState, str]] = {
            k: ("removed", "deleted since") for k, h in heads.items() if h.deleted
        }
        lacking: dict[Key, list[Stores]] = {}
        for stores in (self._everywhere if at_peer else [self._stores]) if suspect else ():
            # The other site is still being sent what is newer than its watermark.
            mark = await stores.marks() if stores is self._peer else None
            for store in stores.bodies:
                intents = [
                    Intent(head.key, head.version, body=head.body)
                    for head in suspect
                    if head.body and head.body.store == store and (not mark or head.version <= mark[store])
                ]
                for intent in await missing_bodies(stores, store, intents):
                    lacking.setdefault(intent.key, []).append(stores)
        revisions = await self._stores.revisions((key, heads[key].version) for key in lacking)
        remedies |= dict.fromkeys(lacking, ("open", ""))

        async def restore(revision: Revision) -> None:
            assert revision.body
            with contextlib.suppress(ConditionFailed, *FAULTS):
                if body := await self.body_of(revision):
                    for stores in lacking[revision.key]:
                        await stores.bodies[revision.body.store].put(
                            (revision.key, revision.version), body, replace=True
                        )
                    del remedies[revision.key]
                else:
                    remedies[revision.key] = await self._last_resort(revision, heads[revision.key])

        for key in await self._put_back([r for r in revisions if lacking[r.key] == [self._stores]]):
            del remedies[key]
        left = [revision for revision in revisions if revision.key in remedies]
        await each_by_size((revision for revision in left if revision.body), body_size, restore, 256, _SMALL_BYTES)
        # A delete may have removed the bytes while they were being put back.
        now = await self._stores.heads(lacking)
        for revision in revisions:
            if revision.body and revision.key in now and now[revision.key].last_delete > revision.version:
                for stores in lacking[revision.key]:
                    await stores.discard([Garbage(revision.body.store, (revision.key, revision.version))])
        for key in await with_broken_links(self._stores, (h for h in heads.values() if h.key not in remedies)):
            remedies[key] = "open", ""

        async def recall_rollback(head: Head) -> None:
            """A run that was killed, or runs beside this one, may have rolled the key back without recording it."""
            history = await self._stores.shard(head.key).history(head.key)
            alike = [r.version for r in history if r.body == head.body and r.version <= found_at[head.key]]
            if alike and alike[0] < found_at[head.key]:
                remedies.setdefault(head.key, ("given_up", f"rolled back to {show(alike[0])}"))

        if self._give_up:
            await each((h for k, h in heads.items() if h.body and h.version > found_at[k]), recall_rollback, at_once=16)
        return remedies

    async def _put_back(self, revisions: Sequence[Revision]) -> set[Key]:
        """The keys whose content a plain write has mended. It takes a third of the calls of one that must win."""
        plain = [r for r in revisions if r.body and r.body.store == "content" and r.body.size <= _SMALL_BYTES]

        async def put(revision: Revision) -> None:
            with contextlib.suppress(*FAULTS):
                if body := await self.body_of(revision):
                    await self._stores.bodies["content"].put((revision.key, revision.version), body)

        await each(plain, put, at_once=256)
        intents = [Intent(revision.key, revision.version, body=revision.body) for revision in plain]
        missing = await missing_bodies(self._stores, "content", intents) if intents else []
        return {intent.key for intent in intents} - {intent.key for intent in missing}

    async def _last_resort(self, revision: Revision, head: Head) -> tuple[FindingState, str]:
        """No site has the body. Write what the row renders to today; or, on the operator's word, go back or remove."""
        assert revision.body
        unchanged = Condition(one_of=(head.version,))
        if body := self._render(revision):
            again = replace(revision, body=replace(revision.body, size=body.size, digest=body.digest))
            return ("restored", "rendered again") if await self._write(Write(again, unchanged), body) else ("open", "")
        if not self._give_up:
            return "open", ""
        for older in await self._stores.shard(head.key).history(head.key):
            if head.last_delete < older.version < head.version and (
                (body := await self.body_of(older)) or not older.body
            ):
                done = await self._write(Write(older, unchanged), body)
                return ("given_up", f"rolled back to {show(older.version)}") if done else ("open", "")
        done = await self._write(Write(Revision(head.key, 0, deleted=True), unchanged), None)
        return ("given_up", "removed") if done else ("open", "")

    async def unlink(self, findings: Sequence[Finding]) -> list[Finding]:
        """After giving up, write again each row that still lists a lost key, so that the link is merely dead."""
        heads = await self._stores.heads(finding.key for finding in findings)
        broken = set(await broken_links(self._stores, (link for head in heads.values() for link in head.links)))
        waiting = set() if self._give_up else await self._awaited(broken)
        stuck = [h for h in heads.values() if not broken.isdisjoint(h.links) and waiting.isdisjoint(h.links)]
        for revision in await self._stores.revisions((head.key, head.version) for head in stuck):
            with contextlib.suppress(ConditionFailed):
                if (body := await self.body_of(revision)) or not revision.body:
                    write = Write(revision, Condition(one_of=(revision.version,)))
                    await self._write(write, body, [link.key for link in revision.links])
        rewritten = {head.key for head in stuck}
        return await self.repair([finding for finding in findings if self._give_up or finding.key in rewritten])

    async def _awaited(self, links: set[Link]) -> set[Link]:
        """Less those that an earlier run gave up on. It may have ended before it could write their rows again."""
        keys = sorted({link.key for link in links})
        findings = await self._stores.casebook.findings(None, ["open", "given_up"], keys=keys, limit=100 * len(keys))
        ended = {f.key: f.version for f in sorted(findings, key=lambda f: f.version) if f.state == "given_up"}
        unsettled = {finding.key for finding in findings if finding.state == "open"}
        return {link for link in links if link.key in unsettled or link.version > ended.get(link.key, 0)}
