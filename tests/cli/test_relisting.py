"""A running process takes in the places that come into its file or leave it, and nothing else."""

import pytest
from msgspec.structs import replace

from siteswitch.config import Node
from siteswitch.config.relisting import relist
from siteswitch_lab.simulation.layout import Layout

SEATED = "east", "west", "witness"


@pytest.fixture
def config():
    return Layout().config()


@pytest.fixture
def edited():
    return Layout().config(with_newcomers=True)


def test_a_newcomer_is_taken_in_once_and_a_view_keeps_its_two_sites(config, edited):
    view = config.narrowed(["west", "east"], "witness", by_journal=False)
    for _ in range(2):
        relist(view.whole, edited, SEATED)
    assert (list(config.places), view.edition) == (list(edited.places), 1)
    assert (view.sites, view.peer_of("east"), view.parity_of("west")) == (["west", "east"], "west", 1)


def test_a_place_with_a_seat_is_neither_moved_nor_dropped(config, edited):
    west = config.places["west"]
    edited.places["west"] = replace(west, keepers={"west-keeper-0": Node(address="elsewhere:1")})
    del edited.places["witness"]
    relist(config, edited, SEATED)
    assert (config.places["west"], "witness" in config.places) == (west, True)


def test_a_first_writer_that_has_left_is_replaced_by_the_files(edited):
    later = replace(edited, first_writer="north", places={k: v for k, v in edited.places.items() if k != "east"})
    relist(edited, later, ("north", "west", "witness"))
    assert (edited.first_writer, edited.sites) == ("north", ["north", "west"])


def test_a_newcomer_that_takes_the_name_of_a_running_node_is_ignored(config, edited):
    edited.places["observer"] = edited.places.pop("witness")
    relist(config, edited, SEATED)
    assert (tuple(config.places), config.edition) == (SEATED, 0)
