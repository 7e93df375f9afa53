"""What a Django site keeps when `adopt --remove` lets go of its tables, and its files stay with the guard."""

import tomllib

import tomli_w
from tests.adoption.test_django_answers import DYING

READ = "from django.core.files.storage import default_storage as files; print(files.open('dying.txt').read())"


async def test_a_replacement_whose_process_has_died_outlasts_the_last_adopted_table(app, django_site):
    for file in app.path.parent.glob("django*.toml"):
        config = tomllib.loads(file.read_text())
        del config["adopt"]["buckets"]
        file.write_text(tomli_w.dumps(config))
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    assert not app.must("adopt", "--overwrite-standby")["buckets"]
    django_site.shell("east", DYING, check=False)
    app.must("adopt", "--remove")
    assert django_site.shell("east", READ) == "b'new'"

    async def may_switch():
        return app.lab.run("switch", "--to", "west", "--dry-run")[1]["outcome"] == "done"

    await app.until(may_switch)
    django_site.shell("east", "from django.core.files.storage import default_storage as s; s.delete('dying.txt')")
    app.must("adopt", "--remove")
    assert not await app.rows("east", "SELECT FROM pg_namespace WHERE nspname = 'siteswitch_tables'")
    adoptions = [each for each in app.lab.run("history")[1]["operations"] if each["type"] == "adopt"]
    options = [(each["order"]["overwrite_standby"], each["order"]["remove"], each["outcome"]) for each in adoptions]
    assert options == [(True, False, "done"), (False, True, "done"), (False, True, "done")]
