import itertools
from collections import Counter
from collections.abc import Sequence

import msgspec

from siteswitch.protocol.cases import Finding, FindingState, Operation
from siteswitch.protocol.keys import Key

_decode = msgspec.msgpack.Decoder(Operation).decode


class MemoryCasebook:
    def __init__(self) -> None:
        # Operations are mutable, so they are kept encoded.
        self._operations: dict[str, bytes] = {}
        self._findings: dict[tuple[Key, str], Finding] = {}
        self._changed: list[str | tuple[Key, str]] = []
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
            line = finding.key, finding.operation
            if line not in self._findings or self._findings[line].rank < finding.rank:
                self._findings[line] = finding
                self._changed.append(line)

    async def forget(self, findings: Sequence[Finding]) -> None:
        for finding in findings:
            if (line := (finding.key, finding.operation)) in self._findings and self._findings[
                line
            ].rank <= finding.rank:
                del self._findings[line]

    async def findings(
        self,
        operation: str | None = None,
        states: Sequence[FindingState] = (),
        *,
        keys: Sequence[Key] | None = None,
        after: tuple[Key, str] | None = None,
        limit: int = 10_000,
    ) -> list[Finding]:
        matching = (
            finding
            for line, finding in sorted(self._findings.items())
            if operation in (None, finding.operation)
            and (not states or finding.state in states)
            and (keys is None or finding.key in keys)
            and (after is None or line > after)
        )
        return list(itertools.islice(matching, limit))

    async def counts(self, operation: str | None = None) -> dict[tuple[str, FindingState], int]:
        return dict(Counter((f.finding, f.state) for f in self._findings.values() if operation in (None, f.operation)))

    async def unsettled(self) -> set[str]:
        return {f.operation for f in self._findings.values() if f.state in ("open", "conflict")}

    async def changes(self, cursor: str, limit: int) -> tuple[str, list[Operation], list[Finding]]:
        life, _, position = cursor.partition(":")
        start = int(position) if life == str(self._life) else 0
        batch = self._changed[start : start + limit]
        names = dict.fromkeys(batch)
        operations = [_decode(self._operations[name]) for name in names if isinstance(name, str)]
        findings = [self._findings[name] for name in names if not isinstance(name, str) and name in self._findings]
        return f"{self._life}:{start + len(batch)}", operations, findings

    async def close(self) -> None:
        pass

    def wipe(self) -> None:
        self._operations, self._findings, self._changed = {}, {}, []
        self._life += 1
