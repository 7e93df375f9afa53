"""`Casebook` on PostgreSQL. It has a schema of its own in each shard's database, and is not replicated."""

import asyncio
import re
from collections.abc import Sequence

import asyncpg
import msgspec

from siteswitch.config import RowsConfig
from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.keys import Key
from siteswitch.protocol.operations import Operation
from siteswitch.runtime import clock
from siteswitch.stores.base import NotSent, NotUpgraded, ObjectId
from siteswitch.stores.postgres.columns import from_key
from siteswitch.stores.postgres.database import TIMEOUT_S, Database, ServerFullError, allowance, script
from siteswitch.stores.postgres.rows import PostgresRows
from siteswitch.stores.postgres.turns import MOST

_FORMAT = 1
_FULL_S, _AGAIN_S = 1.0, 0.05
"""While the server takes no new connection, a record waits this long for one that another call is using."""
_SCHEMA = "siteswitch_casebook"
_encode = msgspec.msgpack.encode
_decode_operation = msgspec.msgpack.Decoder(Operation).decode
_decode_finding = msgspec.msgpack.Decoder(Finding).decode


class PostgresCasebook:
    def __init__(self, config: RowsConfig, rows: PostgresRows | None = None, shards: int = 1) -> None:
        """Every process reads every casebook. Where connections are scarce, it uses the one to the `rows`."""
        self._database = Database(config.primary, config.password, _SCHEMA, among=shards)
        self._reading = rows._primary if rows and self._database.turns.least < MOST else self._database
        self.ownership = self._database.ownership

    async def install(self) -> None:
        await self._database.install(script("casebook"), _FORMAT)

    async def save(self, operation: Operation) -> bool:
        row = operation.id.encode(), operation.revision, operation.started, _encode(operation), operation.routine
        deadline = clock.now() + _FULL_S
        while True:
            try:
                return bool(await self._database.value("SELECT save($1, $2, $3, $4, $5, $6)", *row, operation.position))
            except NotSent as error:
                if not isinstance(error.__cause__, ServerFullError) or clock.now() > deadline:
                    raise
            await asyncio.sleep(_AGAIN_S)

    async def operation(self, id_: str) -> Operation | None:
        rows = await self._reading.fetch(f"SELECT packed FROM {_SCHEMA}.operations WHERE id = $1", id_.encode())
        return _decode_operation(rows[0][0]) if rows else None

    async def operations(self, limit: int, *, routine: bool = True) -> list[Operation]:
        which = "" if routine else "WHERE NOT routine"
        sql = f"SELECT packed FROM {_SCHEMA}.operations {which} ORDER BY position DESC, started DESC LIMIT $1"
        try:
            rows = await self._reading.fetch(sql, limit)
        except NotSent as error:
            if isinstance(error.__cause__, asyncpg.UndefinedColumnError):
                raise NotUpgraded(f"{self._database.name}: its schema is as an earlier release left it") from error
            raise
        # What an earlier release saved has no position in its column.
        return sorted((_decode_operation(row[0]) for row in rows), key=lambda operation: operation.rank, reverse=True)

    async def record(self, findings: Sequence[Finding]) -> None:
        best: dict[object, Finding] = {}
        for finding in sorted(findings, key=lambda finding: finding.rank, reverse=True):
            best.setdefault(finding.identity, finding)
        lines = [
            (from_key(f.key), f.operation.encode(), *f.rank, f.finding, f.state, _encode(f)) for f in best.values()
        ]
        sql = """SELECT record_lines(ARRAY(
                     SELECT ROW(decode(l->>0, 'base64'), decode(l->>1, 'base64'), l->2, l->3, l->>4, l->>5,
                                decode(l->>6, 'base64'))::finding_line
                     FROM jsonb_array_elements($1) l))"""
        await self._database.bulk(sql, lines)

    async def forget(self, findings: Sequence[Finding]) -> None:
        lines = [(from_key(f.key), f.operation.encode(), *f.rank) for f in findings]
        await self._database.bulk("SELECT forget_lines($1)", lines)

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
        clauses = ["NOT moved"]
        args: list[object] = [limit]

        def where(clause: str, *values: object) -> None:
            clauses.append(clause.format(*(f"${len(args) + n + 1}" for n in range(len(values)))))
            args.extend(values)

        if operation is not None:
            where("operation = {}", operation.encode())
        if states:
            where("state = ANY ({})", states)
        if states and set(states) <= set(UNSETTLED):  # Spelled out, so that the plan can use their own index.
            where("state IN ('open', 'conflict')")
        if keys is not None:
            where("key = ANY ({})", [from_key(key) for key in keys])
        if after:
            where("key >= {0} AND (key > {0} OR operation > {1})", from_key(after[0]), after[1].encode())
        sql = f"""SELECT packed FROM {_SCHEMA}.{"records" if each else "findings"} WHERE {" AND ".join(clauses)}
                  ORDER BY key, operation FETCH FIRST $1 ROWS WITH TIES"""
        rows = await self._reading.fetch(sql, *args, timeout_s=TIMEOUT_S + allowance(limit) / 10)
        return sorted((_decode_finding(row[0]) for row in rows), key=lambda finding: finding.identity)

    async def findings_from(self, objects: Sequence[ObjectId]) -> list[Finding]:
        sql = f"""SELECT r.packed FROM unnest($1::bytea[], $2::bigint[]) asked (k, v),
                      LATERAL (SELECT operation FROM {_SCHEMA}.findings WHERE key = k OFFSET 0) f,
                      LATERAL (SELECT packed FROM {_SCHEMA}.records
                               WHERE key = k AND operation = f.operation AND version >= v AND NOT moved OFFSET 0) r"""
        keys, versions = [from_key(key) for key, _ in objects], [version for _, version in objects]
        rows = await self._reading.fetch(sql, keys, versions, timeout_s=TIMEOUT_S + allowance(len(objects)))
        return sorted((_decode_finding(row[0]) for row in rows), key=lambda finding: finding.identity)

    async def counts(self, operation: str | None = None) -> dict[tuple[str, FindingState], int]:
        rows = await self._reading.fetch(
            f"""SELECT finding, state, sum(lines - moved)::bigint FROM {_SCHEMA}.counts
               WHERE operation = coalesce($1, operation) AND lines > moved GROUP BY finding, state""",
            None if operation is None else operation.encode(),
        )
        return {(finding, state): lines for finding, state, lines in rows}

    async def writes(self, operation: str) -> dict[FindingState, int]:
        rows = await self._reading.fetch(
            f"""SELECT r.state, count(*) FROM {_SCHEMA}.findings f JOIN {_SCHEMA}.records r USING (key, operation)
               WHERE operation = $1 AND NOT r.moved GROUP BY r.state""",
            operation.encode(),
        )
        return {row["state"]: row["count"] for row in rows}

    async def conflicts(self) -> int:
        return int(await self._database.value("SELECT count(*) FROM records WHERE state = 'conflict' AND NOT moved"))

    async def unsettled(self) -> set[str]:
        sql = "SELECT DISTINCT operation FROM counts WHERE state IN ('open', 'conflict') AND lines > moved"
        return {row[0].decode() for row in await self._database.fetch(sql)}

    async def changes(self, cursor: str, limit: int) -> tuple[str, list[Operation], list[Finding]]:
        match = re.fullmatch(r"([0-9]{1,18}):([0-9a-f-]+):([0-9]{1,18})", cursor)
        seen = (int(match[1]), match[2], int(match[3])) if match else (0, "", 0)
        [(turn, token, change, operations, findings)] = await self._database.fetch(
            "SELECT * FROM changes_since($1, $2, $3, $4)", *seen, limit, timeout_s=TIMEOUT_S + allowance(limit)
        )
        return f"{turn}:{token}:{change}", [*map(_decode_operation, operations)], [*map(_decode_finding, findings)]

    async def close(self) -> None:
        await self._database.close()
