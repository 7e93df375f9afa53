"""The gateway empties a database, so it must be sure which one its URL names."""

import pytest

from siteswitch.config.cache_urls import names_one_database


@pytest.mark.parametrize("url", ["redis://h", "redis://h/1/", "rediss://:p@h:1/2?db=2", "unix:///run/r.sock?db=3"])
def test_a_url_with_one_database_is_taken(url):
    assert names_one_database(url)


@pytest.mark.parametrize(
    "rest", ["h/1/cache", "h/1/2", "h/one", "h/1?db=2", "h?db=", "h?1", "h?db=1&db=2", ":6379#p@h/1"]
)
def test_a_url_that_the_client_would_read_in_part_is_refused(rest):
    assert not names_one_database(f"redis://{rest}")
