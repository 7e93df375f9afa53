from collections import Counter
from collections.abc import Sequence
from itertools import groupby

import msgspec

from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.findings import foremost
from siteswitch.protocol.keys import Key
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import ObjectId
from siteswitch.stores.casebooks import first_lines

Identity = tuple[Key, str, Version]
Backup = tuple[dict[str, bytes], dict[Identity, Finding]]
_decode = msgspec.msgpack.Decoder(Operation).decode


class MemoryCasebook:
    def __init__(self) -> None:
        # Operations are mutable, so they are kept encoded.
        self._operations: dict[str, bytes] = {}
        self._findings: dict[Identity, Finding] = {}
        self._moved: set[Identity] = set()
        self._changed: list[str | Identity] = []
        self._life = 0

    async def install(self) -> None:
        pass

    async def save(self, operation: Operation) -> bool:
        stored = await self.operation(operation.id)
        if stored and stored.revision >= operation.revision:
            return False
        self._operations[operation.id] = msgspec.msgpack.encode(operation)
        self._changed.append(operation.id)
        return True

    async def operation(self, id_: str) -> Operation | None:
        return _decode(self._operations[id_]) if id_ in self._operations else None

    async def operations(self, limit: int, *, routine: bool = True) -> list[Operation]:
        wanted = (op for op in map(_decode, self._operations.values()) if routine or not op.routine)
        return sorted(wanted, key=lambda operation: operation.rank, reverse=True)[:limit]

    async def record(self, findings: Sequence[Finding]) -> None:
        for finding in findings:
            if (name := finding.identity) not in self._findings or self._findings[name].rank < finding.rank:
                self._findings[name] = finding
                self._moved.discard(name)
                self._changed.append(name)

    async def forget(self, findings: Sequence[Finding]) -> None:
        for finding in findings:
            if (stored := self._findings.get(finding.identity)) and stored.rank <= finding.rank:
                self._moved.add(finding.identity)

    def _all(self, *, each: bool = False) -> list[Finding]:
        findings = [finding for _, finding in sorted(self._findings.items())]
        if not each:
            findings = [foremost(line) for _, line in groupby(findings, lambda f: (f.key, f.operation))]
        return [finding for finding in findings if finding.identity not in self._moved]

    async def findings(
        self,
        operation: str | None = None,
        states: Sequence[FindingState] = (),
        *,
        keys: Sequence[Key] | None = None,
        after: tuple[Key, str] | None = None,
        limit: int = 10_000,
        each: bool = False,
    ) -> list[Finding]:
        matching = (
            finding
            for finding in self._all(each=each)
            if operation in (None, finding.operation)
            and (not states or finding.state in states)
            and (keys is None or finding.key in keys)
            and (after is None or (finding.key, finding.operation) > after)
        )
        return first_lines(matching, limit)

    async def findings_from(self, objects: Sequence[ObjectId]) -> list[Finding]:
        oldest = dict(objects)
        return [line for line in self._all(each=True) if line.key in oldest and line.version >= oldest[line.key]]

    async def counts(self, operation: str | None = None) -> dict[tuple[str, FindingState], int]:
        return dict(Counter((f.finding, f.state) for f in self._all() if operation in (None, f.operation)))

    async def writes(self, operation: str) -> dict[FindingState, int]:
        return dict(Counter(finding.state for finding in self._all(each=True) if finding.operation == operation))

    async def conflicts(self) -> int:
        return sum(finding.state == "conflict" for finding in self._all(each=True))

    async def unsettled(self) -> set[str]:
        return {f.operation for f in self._all() if f.state in ("open", "conflict")}

    async def changes(self, cursor: str, limit: int) -> tuple[str, list[Operation], list[Finding]]:
        life, _, position = cursor.partition(":")
        start = int(position) if life == str(self._life) else 0
        batch = self._changed[start : start + limit]
        names = dict.fromkeys(batch)
        operations = [_decode(self._operations[name]) for name in names if isinstance(name, str)]
        findings = [self._findings[name] for name in names if not isinstance(name, str)]
        return f"{self._life}:{start + len(batch)}", operations, findings

    async def close(self) -> None:
        pass

    def backup(self) -> Backup:
        return dict(self._operations), dict(self._findings)

    def restore(self, backup: Backup) -> None:
        self._operations, self._findings = dict(backup[0]), dict(backup[1])
        self._moved, self._changed = set(), [*self._operations, *self._findings]
        self._life += 1

    def wipe(self) -> None:
        self.restore(({}, {}))
