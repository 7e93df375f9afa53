"""The deployment that a seed draws: how many of each part, and how much history it keeps."""

import random
from pathlib import Path

from siteswitch.config import Config, Kind, Node, Place, Retention, RowsConfig, Secret, Tls

SITES = ("east", "west")


def render(data: bytes) -> bytes:
    return b"<p>%b</p>" % data


def draw_config(dice: random.Random) -> Config:
    keepers = dice.choices([1, 3], [12, 1])[0]
    scribes, auditors, controllers, shards = (dice.choices([1, 2], [2, 1])[0] for _ in range(4))

    def nodes(place: str, role: str, count: int) -> dict[str, Node]:
        return {f"{place}-{role}-{index}": Node(address="simulated:1") for index in range(count)}

    places = {
        site: Place(
            keepers=nodes(site, "keeper", keepers),
            scribes=nodes(site, "scribe", scribes),
            auditors=nodes(site, "auditor", auditors),
            controllers=nodes(site, "controller", controllers),
            rows=[RowsConfig(primary="simulated", password=Secret(""))] * shards,
        )
        for site in SITES
    }
    if dice.random() < 0.8:
        places["witness"] = Place(keepers=nodes("witness", "keeper", 1))
    return Config(
        format=1,
        first_writer=SITES[0],
        places=places,
        kinds={"page": Kind(body="content", render=f"{__name__}:render"), "media": Kind(body="blobs")},
        tls=Tls(ca_file=Path()),
        slices=dice.choices([1, 2], [4, 1])[0],
        retention=Retention(revisions=dice.choice([1, 3]), journal_records=dice.choice([400, 1_000_000])),
    )
