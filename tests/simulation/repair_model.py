"""Every short history of one key: users' writes and resends, disasters, and the harness's own writes among them.

The repair's decisions are the product's, and the database's are those of the rows in memory, which pass the same
contract as PostgreSQL. The offences are judged from what users were told, and know nothing of bases.

It leaves out void ranges, links, the release of stranded writes, and more than one unanswered write at a time.
"""

from collections import deque
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol import repair
from siteswitch.protocol.basis import Lineage, intent_of, tombstone_of
from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.findings import OPEN, UNSETTLED, Ending, choose, conflict_over, end
from siteswitch.protocol.journal import Intent, Loss, SiteState, State
from siteswitch.protocol.keys import Body, Condition, Result, Revision, Write
from siteswitch.protocol.lost_writes import DELETED, Dossier, is_same
from siteswitch.protocol.requests import choosing, giving_up
from siteswitch.protocol.versions import epoch_of, pack, sequence_of, show
from siteswitch.replication.losses import finding_of, loss_of
from siteswitch_lab.simulation.servers import at_once
from siteswitch_lab.simulation.stores.rows import MemoryRows

KEY = "media", "map"
OTHER = {"east": "west", "west": "east"}
RULES = SimpleNamespace(
    in_turn=repair.in_turn,
    decide=repair.decide,
    loss_of=loss_of,
    first_written=Lineage.first_written,
    is_ruled_out=lambda rows, delete: bool(at_once(rows.ruled_out([delete]))),
)


class Budget(NamedTuple):
    writes: int
    """Users' puts, deletes and resends."""
    disasters: int
    """Failovers and restores."""
    repairs: int
    """Passes of a repair, rollbacks and choices."""
    lost_bodies: int = 0


class Unanswered(NamedTuple):
    kind: str
    write: Write
    line: Finding | None = None


class World(NamedTuple):
    left: Budget
    last: int = pack(1, 10)
    writer: str = "east"
    with_peer: bool = True
    live: tuple = ()
    """The writer's revisions, oldest first. A put's data is the number of the user's write that it carries."""
    shared: int = 0
    """The other site has the live revisions up to here, and may have later ones."""
    losses: frozenset = frozenset()
    stranded: frozenset = frozenset()
    bodies: frozenset = frozenset()
    """These two hold pairs of a site and what it has."""
    lines: frozenset = frozenset()
    peer_lines: frozenset = frozenset()
    failovers: tuple = (pack(1, 1),)
    sites: tuple = (("east", 0, 0), ("west", 0, 0))
    """With when each last wrote, and when it was last restored."""
    unanswered: Unanswered | None = None
    told: tuple = ()
    """Whether each write that was acknowledged was a delete."""
    let_go: frozenset = frozenset()
    """The puts that a user knowingly replaced, or an operator gave up."""
    offence: str = ""

    def spend(self, what):
        return self._replace(left=self.left._replace(**{what: getattr(self.left, what) - 1}))

    def reaches(self, site):
        return site == self.writer or self.with_peer

    def served(self):
        return {number(self.live[-1])} if self.live and not self.live[-1].deleted else set()

    def within_reach(self):
        return {revision.version: revision for site, revision in sorted(self.stranded, key=repr) if self.reaches(site)}

    def has_body(self, revision):
        versions = {revision.version, *(v for v, other in self.within_reach().items() if other.body == revision.body)}
        return not revision.body or any(self.reaches(site) and version in versions for site, version in self.bodies)

    def rows(self):
        rows = MemoryRows()
        rows.tables.revisions = {revision.version: revision for revision in self.live}
        rows.tables.versions = {KEY: list(rows.tables.revisions)}
        rows.tables.requests = {r.request: {r.version: (r.origin or r.version, 0)} for r in self.live if r.request}
        rows.tables.losses = {loss.intent.version: loss for loss in self.losses}
        return rows

    def record(self, *lines):
        return self._replace(lines=merged(self.lines, lines))


def number(revision):
    return int(revision.data)


def put(n):
    return Write(Revision(KEY, 0, data=b"%d" % n, body=Body("blobs", 1, b"%d" % n)), request=b"request %d" % n)


def merged(*books):
    lines = sorted((line for book in books for line in book), key=lambda line: line.rank, reverse=True)
    return frozenset({line.identity: line for line in reversed(lines)}.values())


def commit(world, kind, write):
    """Returns the world afterwards, and the database's verdict."""
    rows, version = world.rows(), world.last + 1
    verdict, world = rows._judge(write, version), world._replace(last=version)
    if not verdict.committed:
        return world, verdict
    lineage = {"request": write.request, "origin": write.origin, "basis": rows._basis(write)}
    revision = replace(write.revision, version=version, **lineage)
    offence, let_go = "", world.served() if kind in ("write", "choice", "rollback") else set()
    if kind in ("replay", "resend") and world.served() and not revision.deleted:
        head, known = world.live[-1], [*rows.tables.losses, *rows.tables.revisions]
        choices = set(map(choosing, known))
        chosen = any(one.intent.request in choices and one.intent.body == revision.body for one in world.losses)
        if number(head) > number(revision):
            if write.request in map(giving_up, known):
                offence = "a lost rollback overwrote a whole file" if world.has_body(head) and not chosen else ""
            elif write.request not in choices:
                offence = f"a {kind} overwrote a newer edit"
    if not revision.deleted and any(world.told[number(revision) :]):
        offence = f"a {kind} undid a delete"
    bodies = world.bodies | {(world.writer, version)}
    changes = {"live": (*world.live, revision), "bodies": bodies, "let_go": world.let_go | let_go, "offence": offence}
    return world._replace(**changes), verdict


def users(world):
    world, n = world.spend("writes"), len(world.told)
    for name, write in (f"put #{n}", put(n)), ("delete", Write(Revision(KEY, 0, deleted=True))):
        after, verdict = commit(world, "write", write)
        if verdict.committed:
            yield name, after._replace(told=(*world.told, write.revision.deleted))
    remembered = world.rows().tables.requests
    for old, deleted in enumerate(world.told):
        if not deleted and put(old).request not in remembered:
            if not world.unanswered:
                yield f"a resend of #{old} begins", world._replace(unanswered=Unanswered("resend", put(old)))
            elif (outcome := commit(world, "resend", put(old)))[1].committed:
                yield f"resend #{old}", outcome[0]


def answer(world):
    kind, write, line = world.unanswered
    world, verdict = commit(world._replace(unanswered=None), kind, write)
    done = verdict.committed or verdict.result == Result.DUPLICATE
    if kind == "choice" and done:
        return world.record(choose(line, epoch_of(world.last), kept=True))
    if kind != "replay":
        return world
    if done or (world.live and is_same(write.revision, world.live[-1])):
        return world.record(end(line, Ending("restored")))
    return keep_as_conflict(world, line, write.revision)


def keep_as_conflict(world, line, revision):
    stranded, bodies = world.stranded | {(world.writer, revision)}, world.bodies | {(world.writer, revision.version)}
    return world._replace(stranded=stranded, bodies=bodies).record(end(line, conflict_over(revision.version)))


def evidence_of(world, give_up):
    rows, stranded = world.rows(), world.within_reach()
    sites = {name: SiteState(wrote_until=wrote, last_rollback=restored) for name, wrote, restored in world.sites}
    state = State(world.writer, "", (), world.failovers[-1], "failover", sites, failovers=world.failovers)
    known, losses = Dossier(sorted(world.lines, key=lambda line: line.identity)), rows.tables.losses
    evidence = repair.Evidence(state, rows.head(KEY), known, losses, stranded, world.with_peer, give_up)
    evidence.unacknowledged, evidence.history = losses if world.with_peer else (), world.live[::-1]
    evidence.whole = {revision.version for revision in (*world.live, *stranded.values()) if world.has_body(revision)}
    return evidence


def repair_pass(world, rules, give_up):
    """It goes as far as its first write."""
    evidence = evidence_of(world, give_up)
    for line in rules.in_turn(list(evidence.known.open), evidence):
        ending = decision = rules.decide(line, evidence)
        if not isinstance(decision, Ending):
            ending = decision.without_body
            if world.has_body(decision.write.revision):
                if not decision.contested:
                    return world._replace(unanswered=Unanswered("replay", decision.write, line))
                world, ending = keep_as_conflict(world, line, decision.write.revision), conflict_over(line.version)
        if ending != OPEN:
            evidence.known.add(end(line, ending))
            world = world.record(end(line, ending))
            if ending.state == "given_up":
                world = world._replace(let_go=world.let_go | carried_by(world, [line]))
        elif repair.holds_up_the_rest(line, evidence):
            break
    return world


def over_the_head(world, revision, request):
    basis = world.live[-1].version if world.live else 1
    waived = tuple(sorted(loss.intent.version for loss in world.losses if loss.intent.version > basis))
    return Write(revision, Condition(one_of=(basis,)) if world.live else None, request, basis=basis, waived=waived)


def roll_back(world):
    left, passed = Revision(KEY, 0, deleted=True), set()
    for revision in reversed(world.live):
        if revision.deleted or world.has_body(revision):
            left = revision
            break
        passed.add(number(revision))
    write = over_the_head(world, left, giving_up(world.live[-1].version))
    return world._replace(unanswered=Unanswered("rollback", write), let_go=world.let_go | passed)


def operator(world, rules):
    spent = world.spend("repairs")
    unended = [line.version for line in world.lines if line.state == "open"]
    for give_up in (False, True) if unended else ():
        if (after := repair_pass(spent, rules, give_up)) != spent:
            yield "reconcile --give-up-on" if give_up else "reconcile", after
    if world.live and not world.has_body(world.live[-1]) and max(unended, default=0) < world.live[-1].version:
        yield "a rollback begins", roll_back(spent)
    for line in sorted((line for line in world.lines if line.state == "conflict"), key=lambda line: line.identity):
        discarded = spent._replace(let_go=world.let_go | carried_by(world, [line]))
        yield (
            f"keep current over {show(line.version)}",
            discarded.record(choose(line, epoch_of(world.last), kept=False)),
        )
        head, stranded = world.rows().head(KEY), world.within_reach()
        first = rules.first_written(Lineage(world.losses, stranded, head), line.version)
        if line.version in stranded and not (head and (head.deleted or head.last_delete > first)):
            choice = Unanswered("choice", over_the_head(world, stranded[line.version], choosing(line.version)), line)
            yield f"keep {show(line.version)}", spent._replace(unanswered=choice, let_go=world.let_go | world.served())


def interrupted(world):
    """The unanswered write has its intent in the journal, and may have reached the database."""
    if not world.unanswered:
        yield "", world, None
        return
    (kind, write, _), world = world.unanswered, world._replace(unanswered=None)
    intent = Intent(
        KEY, world.last + 1, write.revision.deleted, write.revision.body, write.request, origin=write.origin
    )
    intent = replace(intent, basis=write.basis)
    if intent.deleted:
        intent = replace(intent, expected=write.basis, basis=max([write.basis, *write.waived]))
    yield f" with the {kind} in flight", world._replace(last=intent.version), intent
    if (outcome := commit(world, kind, write))[1].committed:
        yield f" just after the {kind} committed", outcome[0], intent


def disasters(world, rules):
    for when, before, intent in interrupted(world.spend("disasters")):
        puts = [revision.version for revision in before.live if not revision.deleted]
        for first_lost in [*(version for version in puts if version > before.shared), before.last + 1]:
            kept = tuple(r for r in before.live if r.version < first_lost or r.deleted)
            lost = [revision for revision in before.live if revision not in kept]
            what = f"{when}, losing {[show(revision.version) for revision in lost]}"
            after = lose(before._replace(live=kept), [Loss(intent_of(r), True) for r in lost], intent, rules)
            for how, moved in fail_over(after, lost):
                yield f"failover{what}{how}", moved
            yield f"restore{what}", restore(after, [])
            if lost and world.with_peer:
                yield f"restore{what}, which reach the standby late", restore(after, lost)
                from_rows = lose(before._replace(live=kept), list(map(rules.loss_of, lost)), intent, rules)
                yield f"restore past the journal{what}", restore(from_rows, lost)


def lose(world, losses, unanswered, rules):
    """An unanswered put whose row is missing may be lost. An unanswered delete is applied, unless it is ruled out."""
    if unanswered and all(revision.version != unanswered.version for revision in world.live):
        if not unanswered.deleted:
            losses = [*(one for one in losses if one.intent.version != unanswered.version), Loss(unanswered, False)]
        elif not rules.is_ruled_out(world._replace(losses=world.losses.union(losses)).rows(), unanswered):
            unseen = {*world.served(), *(int(loss.intent.body.digest) for loss in losses)} - world.let_go
            offence = "a guessed tombstone removed an acknowledged write" if unseen else ""
            world = world._replace(live=(*world.live, tombstone_of(unanswered)), offence=offence)
    return world._replace(losses=world.losses.union(losses))


def listed(world, lines, operation, restored_at=0):
    known = {line.version for line in lines}
    unlisted = (loss for loss in world.losses if loss.intent.version not in known)
    return {replace(finding_of(loss, operation), restored_at=restored_at) for loss in unlisted}


def fail_over(world, lost):
    old, new, opened = world.writer, OTHER[world.writer], pack(epoch_of(world.last) + 1, sequence_of(world.last) + 1)
    sent = [r.version for r in world.live if r.body and r.version > world.shared and (old, r.version) in world.bodies]
    sites = tuple((name, opened if name == old else wrote, restored) for name, wrote, restored in world.sites)
    moved = world._replace(writer=new, with_peer=False, last=opened, shared=opened, sites=sites, peer_lines=world.lines)
    moved = moved._replace(failovers=(*world.failovers, opened), stranded=world.stranded | {(old, r) for r in lost})
    for news, lines in ("", merged(world.lines, world.peer_lines)), (" and the findings", world.peer_lines):
        for body, arrived in ("", sent), (" and the last body", sent[:-1]):
            bodies = world.bodies | {(new, version) for version in arrived}
            yield news + body, moved._replace(bodies=bodies, lines=lines | listed(world, lines, show(opened)))


def restore(world, at_standby):
    now, peer = world.last + 1, OTHER[world.writer]
    sites = tuple((name, wrote, now if name == world.writer else restored) for name, wrote, restored in world.sites)
    damage = listed(world, world.lines, DAMAGE, now)
    world = world._replace(last=now, sites=sites, lines=world.lines | damage, peer_lines=world.peer_lines | damage)
    bodies = world.bodies | {(peer, r.version) for r in at_standby if (world.writer, r.version) in world.bodies}
    return world._replace(stranded=world.stranded | {(peer, revision) for revision in at_standby}, bodies=bodies)


def steps(world, rules):
    if world.left.writes:
        yield from users(world)
    if world.unanswered:
        yield f"the {world.unanswered.kind} is answered", answer(world)
    elif world.left.repairs:
        yield from operator(world, rules)
    if world.left.disasters and world.told:
        yield from disasters(world, rules)
    if world.left.lost_bodies and world.served():
        bodies = world.bodies - {(world.writer, world.live[-1].version)}
        yield "the head's body is lost", world.spend("lost_bodies")._replace(bodies=bodies)
    if not world.with_peer:
        lines = merged(world.lines, world.peer_lines)
        yield "rejoin", world._replace(with_peer=True, lines=lines, peer_lines=lines)


def carried_by(world, lines):
    versions = {line.version for line in lines}
    return {int(loss.intent.body.digest) for loss in world.losses if loss.intent.version in versions}


def offence_of(world):
    """Each acknowledged put is served, was let go or deleted, or has a finding that is still to be settled."""
    owed = {n for n in range(len(world.told)) if not any(world.told[n:])} - world.served() - world.let_go
    dropped = owed - carried_by(world, (line for line in world.lines if line.state in UNSETTLED))
    if dropped and any(revision.deleted for revision in world.live):  # A removal gives up what no site has, too.
        everywhere = world._replace(with_peer=True)
        kept = {revision.version for _, revision in world.stranded if everywhere.has_body(revision)}
        dropped -= carried_by(
            world, (one for one in world.lines if one.note == DELETED.note and one.version not in kept)
        )
    return world.offence or ("an acknowledged write was dropped" if dropped else "")


def explore(budget, rules=RULES):
    """Yields each state once, shortest history first, with its offence if it has one. An offence ends its history."""
    queue = deque([(World(budget), ())])
    seen = {World(budget)}
    while queue:
        world, history = queue.popleft()
        yield world, history, (offence := offence_of(world))
        for step, after in () if offence else steps(world, rules):
            if after not in seen:
                seen.add(after)
                queue.append((after, (*history, step)))
