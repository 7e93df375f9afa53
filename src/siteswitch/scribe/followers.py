"""What a scribe knows of one keeper, and which entries it may send there. model/appends.pml checks these rules.

A keeper's word counts toward a quorum only for `WORD_S` after it was asked for, since a keeper that has lost its disk
is back no sooner. A later answer still shows what has crossed the link. So no call is given up while its keeper lives,
and no entry is sent again while its first copy is on the way. Once a call is late, that keeper is sent only empty ones,
so that its queue drains and an answer comes in time.
"""

import itertools
import math
from collections import OrderedDict
from typing import NamedTuple

from siteswitch.protocol.journal import Entry
from siteswitch.protocol.versions import Version

WORD_S = 2.0
RESEND_S = 0.5


class Sending(NamedTuple):
    at: float
    after: Version
    through: Version
    """It has the entries between these two."""


class Follower:
    def __init__(self, now: float) -> None:
        self.sent: Version = 0
        self.reported: Version = 0
        """What it last said that it holds, however late."""
        self.is_following = True
        """It has taken the last entries that reached it, and has not fallen silent since."""
        self._asked_at, self._rewound_at = now, -math.inf
        self._numbers = itertools.count()
        self._under_way: OrderedDict[int, Sending] = OrderedDict()

    def counts(self, now: float) -> bool:
        return now - self._asked_at <= WORD_S

    def is_late(self, now: float) -> bool:
        return any(now - oldest.at > WORD_S for oldest in itertools.islice(self._under_way.values(), 1))

    def send(self, entries: list[Entry], now: float) -> tuple[int, Sending]:
        sending = Sending(now, entries[0].previous, entries[-1].version) if entries else Sending(now, 0, 0)
        self._under_way[number := next(self._numbers)] = sending
        self.sent = max(self.sent, sending.through)
        return number, sending

    def note_answer(self, number: int, sending: Sending, held: Version) -> None:
        """Calls arrive in order, so no earlier one is on the way any more."""
        while self._under_way and next(iter(self._under_way)) <= number:
            self._under_way.popitem(last=False)
        self._asked_at, self.reported = sending.at, held
        if sending.through or held >= self.sent:
            self.is_following = held >= sending.through

    def note_failure(self, number: int) -> None:
        self._under_way.pop(number, None)
        self.reported, self.is_following = 0, False

    def rewind(self, lacking: Version, now: float) -> None:
        """Has the entries from this one on sent again, unless it may yet arrive."""
        is_on_the_way = any(one.after < lacking <= one.through for one in self._under_way.values())
        if lacking <= self.sent and not is_on_the_way and now - self._rewound_at >= RESEND_S:
            self.sent, self._rewound_at = lacking - 1, now
