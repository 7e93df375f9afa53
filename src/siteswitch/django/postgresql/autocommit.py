"""In autocommit, the database commits no statement by itself. Each runs once, in a transaction that stays open until
the database has said whether it wrote. If so the guard commits it. A raw COMMIT goes through the guard too.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from django.db import Error
from psycopg.pq import TransactionStatus

from siteswitch.adoption.connections import locks
from siteswitch.adoption.connections.transactions import blocking
from siteswitch.django.postgresql.holding import HAS_WRITTEN, HoldingWrapper
from siteswitch.django.scope import current, guard
from siteswitch.protocol.journal import Fate


class AutocommitWrapper(HoldingWrapper):
    _looked = False
    """The statement that has just run has brought `wrote` up to date."""

    @property
    def is_alone(self) -> bool:
        """Whether a statement would be a transaction. Django does not know of a raw BEGIN."""
        return self.autocommit and (self.held or self._status() == TransactionStatus.IDLE)

    @contextmanager
    def own_transaction(self, *, begin: bool = True) -> Iterator[None]:
        """Around a statement that `is_alone`. Unlike `atomic`, it does not look the connection up by its alias."""
        if is_step := self.held:
            self.set_autocommit(False)
        else:
            self.wrote = False
        try:
            if begin and not is_step:
                self._send("BEGIN")
            yield
            if self.wrote or is_step:
                self.commit()
            elif self._status() == TransactionStatus.INTRANS:  # A held cursor's query runs inside the commit, unseen.
                self._send("SET TRANSACTION READ ONLY; COMMIT")
            elif self._status() == TransactionStatus.INERROR:  # A stream was given up.
                self._send("ROLLBACK")
        except BaseException:
            try:
                self.rollback()
            except Error:
                self.close()
            raise
        finally:
            self._looked = False
            if is_step and self.connection is not None and not self.connection.closed:
                self.set_autocommit(True)

    def leave_open(self, send: Callable[[], Any]) -> Any:
        """A BEGIN that follows a statement, with no Sync between them, takes it in. One that went first would cost a
        round trip, and would break VACUUM, CREATE INDEX CONCURRENTLY and a routine that commits."""
        failure = None
        with self.wrap_database_errors:
            try:
                with self.connection.pipeline():
                    try:
                        result = send()
                        self.connection.execute("BEGIN", prepare=False)
                        probe = self.connection.execute(HAS_WRITTEN, prepare=False)
                    except (Error, psycopg.Error) as error:  # It may show only at the pipeline's end.
                        failure = error
            except psycopg.errors.PipelineAborted:
                if not failure:
                    raise
            if failure:
                raise failure
            self.wrote, self._looked = probe.fetchone()[0], True
        return result

    def look_for_writes(self) -> None:
        looked, self._looked = self._looked, False
        if not looked:
            super().look_for_writes()

    def commit_raw(self, *, chain: bool) -> None:
        """In place of a COMMIT that the application has sent as SQL. One that is held back comes with the request's."""
        if self.held or self._status() == TransactionStatus.IDLE:
            return
        if self._status() == TransactionStatus.INERROR:  # PostgreSQL takes the COMMIT for this.
            self._send("ROLLBACK AND CHAIN" if chain else "ROLLBACK")
            self.end(Fate.REFUSED)
            return
        modes = "SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only')::boolean"
        level, is_read_only = self._send(modes).fetchone() if chain else ("", False)
        self.commit_now()
        self.end(Fate.COMMITTED)
        if chain:
            begin = "BEGIN" if self.connection.autocommit else "SET TRANSACTION"
            self._send(f"{begin} ISOLATION LEVEL {level} READ {'ONLY' if is_read_only else 'WRITE'}")

    def expect_no_locks(self) -> None:
        """After a query at a site that does not write. The error is a write's, so a request is sent to the writer."""
        if self._status() not in (TransactionStatus.IDLE, TransactionStatus.INTRANS):
            return

        async def expect_write() -> None:
            guard().expect_write()

        with self.wrap_database_errors:
            try:
                current().writing(lambda: blocking(locks.expect_none(self.connection, expect_write)))
            finally:
                self.errors_occurred |= self.connection.closed
