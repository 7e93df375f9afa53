import re
from importlib.resources import files
from pathlib import Path

import msgspec
import pytest

from siteswitch import config

TEMPLATE = files("siteswitch.cli").joinpath("template.toml").read_text()


def complaint(tmp_path, *changes):
    text = TEMPLATE
    for old, new in changes:
        assert old in text
        text = text.replace(old, new, 1)
    (tmp_path / "site.toml").write_text(text)
    with pytest.raises(config.ConfigError) as refusal:
        config.load(tmp_path / "site.toml")
    return str(refusal.value)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("bucket =", "buckett =", "`places.east.blobs.buckett` is not a setting. Did you mean `bucket`?"),
        ("[places.west.cache]", "[places.west.Cache]", "`places.west.Cache` is not a setting. Did you mean `cache`?"),
        ('datacenter = "west"', "", "`places.west.content.datacenter` is missing."),
        ('body = "blobs"', 'body = "blob"', "`kinds.media.body` cannot be 'blob'. Did you mean `blobs`?"),
        ("cache.east.example.org:6379", "redis://cache:6379", '`places.east.cache.nodes[0]` must be "HOST:PORT".'),
        ('org:7201"', 'org"', '`places.east.scribes.east-scribe-0.http` must be "HOST:PORT".'),
        ("org:7201", "org:72010", "`places.east.scribes.east-scribe-0` has a port outside"),
        ("[[places.east.rows]]", "[places.east.rows]", "[[places.east.rows]]"),
        ("format = 1", "format = 2", "`format` cannot be 2. Use one of: 1."),
        ('first_writer = "east"', 'first_writer = "witness"', "`first_writer` must be one of east, west"),
        ('first_writer = "east"', "first_writer = east", "line 7"),
        ("keepers.west-keeper-0", "keepers.east-keeper-0", "2 nodes are named `east-keeper-0`"),
        (re.search(r"(?s)\[places.west.blobs\].*?\n\n", TEMPLATE)[0], "", "there is no `places.west.blobs`"),
    ],
)
def test_a_mistake_is_named_by_its_key(tmp_path, old, new, expected):
    assert expected in complaint(tmp_path, (old, new))


def test_all_mistakes_come_at_once_and_quote_no_secret(tmp_path):
    text = complaint(tmp_path, ('"env:SITESWITCH_ROWS_PASSWORD"', "31415926"), ('"viewer"', '"reader"'))
    assert "`places.east.rows[0].password`" in text
    assert "`tokens.dashboard.role`" in text
    assert "31415926" not in text


def test_the_manual_names_every_setting():
    manual = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
    settings = {field.name for section in config.Section.__subclasses__() for field in msgspec.structs.fields(section)}
    assert {name for name in settings if not re.search(rf"[`.]{name}\b", manual)} == set()
