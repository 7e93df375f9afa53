"""A deployment's shape: how many of each part, how far apart, and how much history it keeps."""

import random
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from siteswitch.config import Config, Kind, Node, Place, Retention, RowsConfig, Secret, Tls
from siteswitch_lab.plan import WAYS, Way

SITES = ("east", "west")
NEW_SITE, NEW_WITNESS = "north", "observer"
MIXED, ALL = 1_000, 256 << 10
"""Values of `carry_bytes`. The clients pad a third of their puts beyond the first."""


def render(data: bytes) -> bytes:
    return b"<p>%b</p>" % data


@dataclass(frozen=True)
class Layout:
    """The counts are for each site."""

    witness: bool = True
    keepers: int = 1
    scribes: int = 1
    auditors: int = 1
    controllers: int = 1
    web_processes: int = 1
    shards: int = 1
    slices: int = 1
    caches: int = 1
    round_trip_seconds: float = 0.08
    revisions: int = 3
    journal_records: int = 1_000_000
    relays: int = 0
    acknowledge_early: bool = True
    carry_bytes: int = 0
    replication: Way = "stores"
    at_risk_seconds: float | None = None
    newcomers: bool = False
    """A third site and a second witness are there, for `World.list_newcomers`."""

    @property
    def caches_by_shard(self) -> bool:
        return self.caches == self.shards > 1

    @classmethod
    def draw(cls, dice: random.Random) -> Self:
        return cls(
            witness=dice.random() < 0.8,
            keepers=dice.choices([1, 3], [10, 1])[0],
            scribes=dice.choice([1, 2]),
            auditors=dice.choice([1, 1, 2]),
            controllers=dice.choice([1, 1, 2]),
            web_processes=dice.choice([1, 2]),
            shards=dice.choice([1, 1, 2]),
            slices=dice.choice([1, 1, 1, 2]),
            caches=dice.choices([0, 1, 2, 3], [1, 6, 1.5, 1.5])[0],
            round_trip_seconds=dice.choice([0.01, 0.08, 0.08, 0.08, 0.25]),
            revisions=dice.choice([1, 3]),
            journal_records=dice.choice([400, 1_000_000]),  # Far fewer than a file may say, so that it gets collected.
            relays=dice.choices([0, 1, 2], [4, 1, 1])[0],
        )

    def config(self, *, with_newcomers: bool = False) -> Config:
        def nodes(place: str, role: str, count: int) -> dict[str, Node]:
            return {f"{place}-{role}-{index}": Node(address="simulated:1") for index in range(count)}

        places = {
            site: Place(
                keepers=nodes(site, "keeper", self.keepers),
                scribes=nodes(site, "scribe", self.scribes),
                auditors=nodes(site, "auditor", self.auditors),
                controllers=nodes(site, "controller", self.controllers),
                relays=nodes(site, "relay", self.relays),
                rows=[RowsConfig(primary="simulated", password=Secret(""))] * self.shards,
            )
            for site in (*SITES, *([NEW_SITE] if with_newcomers else []))
        }
        if self.witness:
            places["witness"] = Place(keepers=nodes("witness", "keeper", 1))
            if with_newcomers:
                places[NEW_WITNESS] = Place(keepers=nodes(NEW_WITNESS, "keeper", 1))
        return Config(
            format=1,
            first_writer=SITES[0],
            places=places,
            kinds={"page": Kind(body="content", render=f"{__name__}:render"), "media": Kind(body="blobs")},
            tls=Tls(ca_file=Path()),
            slices=self.slices,
            carry_bytes=self.carry_bytes,
            at_risk_seconds=self.at_risk_seconds,
            acknowledge_early=self.acknowledge_early,
            replication=WAYS[self.replication],
            retention=Retention(revisions=self.revisions, journal_records=self.journal_records),
        )
