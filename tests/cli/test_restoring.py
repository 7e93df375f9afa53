"""The runbook's ways to restore a database, with PostgreSQL's own tools, while the harness goes on running."""

import itertools
import shutil
import subprocess

import pytest

from siteswitch_lab.binaries import program
from siteswitch_lab.configs import DATABASE
from siteswitch_lab.servers.postgres import login, unprivileged

pytestmark = pytest.mark.bare

SITES = ("east", "west")
_numbers = itertools.count()


class Database:
    def __init__(self, lab, site):
        self.lab, self.site, self.node = lab, site, lab.nodes(site, "rows")[0]

    def run(self, name, *arguments, feed=None):
        command = unprivileged(program(name), *login(self.node), *map(str, arguments))
        done = subprocess.run(command, env=self.environment, input=feed, capture_output=True)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout

    @property
    def environment(self):
        return {"PGPASSWORD": self.lab.folder.secret("rows"), "PATH": "/usr/bin:/bin"}

    def sql(self, statement):
        self.run("psql", "-X", f"--dbname={DATABASE}", "--command", statement)

    @property
    def has_tables(self):
        return b"siteswitch_casebook" in self.run("psql", "-X", f"--dbname={DATABASE}", "--command", r"\dn")

    def dump(self):
        return self.run("pg_dump", "-Fc", "--no-subscriptions", f"--dbname={DATABASE}")

    def load(self, dump):
        self.run("pg_restore", "--clean", "--if-exists", "--no-subscriptions", f"--dbname={DATABASE}", feed=dump)


def dump(database, wait_for):
    backup = database.dump()
    return lambda: database.load(backup)


def dump_onto_a_new_disk(database, wait_for):
    backup, lab = database.dump(), database.lab

    def restore():
        nodes = [node.name for node in lab.nodes(database.site, "rows")]
        lab.wipe(*nodes)
        lab.start(*nodes)
        wait_for(lambda: database.has_tables)
        database.load(backup)

    return restore


def point_in_time(database, wait_for):
    lab, name = database.lab, database.node.name
    backup, archive = lab.folder.copies / f"{name}.snapshot", lab.folder.copies / f"archive-{next(_numbers)}"
    shutil.rmtree(backup, ignore_errors=True)
    database.run("pg_basebackup", "--checkpoint=fast", "-D", backup)
    database.sql(f"SELECT pg_create_restore_point('{archive.name}')")
    database.sql("SELECT pg_switch_wal()")
    shutil.copytree(lab.data_dir(name) / "pg_wal", archive, ignore=shutil.ignore_patterns("xlogtemp.*"))
    settings = {
        "restore_command": f"cp {archive}/%f %p",
        "recovery_target_name": archive.name,
        "recovery_target_action": "promote",
    }
    (backup / "postgresql.auto.conf").write_text("".join(f"{key} = '{value}'\n" for key, value in settings.items()))
    (backup / "recovery.signal").touch()

    def restore():
        replicas = [node.name for node in lab.nodes(database.site, "rows")[1:]]
        lab.wipe(*replicas)
        lab.restore(name)
        wait_for(lambda: not (lab.data_dir(name) / "recovery.signal").exists())
        database.sql("ALTER SYSTEM RESET ALL")
        lab.start(*replicas)

    return restore


def copy_of_the_other_site(database, wait_for):
    lab = database.lab
    backup = Database(lab, lab.config().peer_of(database.site)).dump()

    def restore():
        database.load(backup)
        wait_for(lambda: f"but is listed for {database.site}" in str(lab.run("check")[1]["problems"]))
        database.sql("COMMENT ON SCHEMA siteswitch IS NULL")

    return restore


STAGES = ("standby", "writer", "old site", "new writer")
"""The last two are after a failover, and before the rejoin."""
BACKUPS = (dump, point_in_time, dump_onto_a_new_disk, copy_of_the_other_site)


@pytest.mark.parametrize(
    ("stage", "back_up"),
    [
        pytest.param(stage, back_up, marks=() if first == second else pytest.mark.long)
        for (first, stage), (second, back_up) in itertools.product(enumerate(STAGES), enumerate(BACKUPS))
    ],
)
def test_a_restored_database_ends_with_every_write_and_delete(module_lab, module_wiki, wait_for, stage, back_up):
    lab, wiki = module_lab, module_wiki
    edited, created, deleted = titles = [f"{name}-{next(_numbers)}" for name in ("Edited", "Created", "Deleted")]

    def level():
        wait_for(lambda: lab.run("status")[1].get("at_risk_keys") == 0)

    def is_sound():
        code, answer = lab.run("check")
        print(answer.get("problems"))
        return code == 0

    def reads(site):
        return [wiki.get(site, title) for title in titles]

    writer = lab.run("status")[1]["writer"]
    standby = lab.config().peer_of(writer)
    assert [wiki.put(writer, title, "old") for title in (edited, deleted)] == [201, 201]
    level()
    wait_for(lambda: reads(writer) == reads(standby) == ["old", 404, "old"])
    restore = back_up(Database(lab, writer if stage in ("writer", "old site") else standby), wait_for)
    assert [wiki.put(writer, title, "new") for title in (edited, created)] == [200, 201]
    assert wiki.delete(writer, deleted) == 204
    level()
    if emergency := stage in ("old site", "new writer"):
        assert lab.run("failover", "--to", standby)[0] == 0
        writer, standby = standby, writer

    restore()
    assert {wiki.get(site, deleted) for site in SITES} <= {404, 503}
    if emergency:
        wait_for(lambda: lab.run("rejoin", "--site", standby)[0] == 0)
    wait_for(is_sound)
    level()
    assert reads(writer) == ["new", "new", 404]
    assert lab.run("switch", "--to", standby)[0] == 0
    assert reads(standby) == ["new", "new", 404]
    lab.kill(*(caches := [node.name for node in lab.nodes(standby, "cache")]))
    assert reads(standby) == ["new", "new", 404]
    lab.start(*caches)
    wait_for(is_sound)
    assert lab.run("status")[1]["open_findings"] == 0
