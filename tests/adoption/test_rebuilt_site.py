"""The runbook's steps for a site on empty disks, where the application has tables of its own."""

import pytest

pytestmark = pytest.mark.bare

SCHEMA = "CREATE TABLE notes (id serial PRIMARY KEY, words text)"


async def test_an_audit_says_that_the_rebuilt_site_lacks_the_applications_tables(app):
    await app.everywhere(SCHEMA)
    app.configure('\n[adopt]\ntables = ["notes"]\n')
    app.must("adopt")
    await app.write("INSERT INTO notes (words) VALUES ('first')")
    nodes = [node.name for node in app.lab.nodes(app.standby, "rows")]
    app.lab.wipe(*nodes)
    app.lab.start(*nodes)
    app.rejoin()

    audit = app.must("audit", outcome="needs_attention")
    assert not audit["complete"]
    assert "west has no table" in audit["reason"] and "migrations" in audit["reason"]
    await app.sql(app.standby, SCHEMA)
    assert "Run `adopt`" in app.must("audit", outcome="needs_attention")["reason"]
    app.must("adopt")
    assert app.must("audit")["counts"] == {}
