"""The example Django site under load, through a planned switch and an emergency, judged from its clients' record."""

import asyncio
import collections
import json

import pytest

from siteswitch_lab.drills.base import NO_FAILOVER, findings, lose_writer, repair, switch_under_load
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.operator import Operator
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import cores

WORKLOAD = Workload(range(1000), range(100), min(100, 15 * cores()), listing_share=0)
KINDS = {"table:wiki_page": "page", "media": "media"}


@pytest.fixture(scope="module")
def drill(app, django_site, tmp_path_factory):
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    django_site.shell(
        "east",
        """from siteswitch_lab import seed
Page.objects.bulk_create(Page(f"Page-{n}", seed.page_text(n)) for n in range(1000))""",
    )
    app.must("adopt", "--overwrite-standby")
    for site, environment in django_site.environments.items():
        environment["DJANGO_SETTINGS_MODULE"] = "judged_site"
        django_site.start(site)

    class WithDjango(Lab):
        def info(self):
            info = super().info()
            for name, site in info["sites"].items():
                site["urls"] = [django_site.url(name)]
            return info

        def kill(self, site):
            super().kill(site)
            django_site.kill(site)

        def start(self, site):
            django_site.start(site)
            super().start(site)

    def as_lorewiki(lines):
        return [line | {"kind": KINDS[line["kind"]]} for line in lines if line["kind"] in KINDS]

    def output(self, words, seconds, real=Operator._output):
        done = real(self, words, seconds)
        if words[0] == "report":
            done.stdout = "\n".join(map(json.dumps, as_lorewiki(map(json.loads, done.stdout.splitlines())))).encode()
        elif words[0] == "failover":  # The judge compares its counts with the report, and knows only these kinds.
            lines = map(json.loads, output(self, ["report", "--format", "jsonl"], seconds).stdout.splitlines())
            counts = collections.Counter(line["finding"] for line in lines)
            done.stdout = json.dumps(json.loads(done.stdout) | {"counts": counts}).encode()
        elif words[0] == "conflicts":
            listing = json.loads(done.stdout)
            done.stdout = json.dumps(listing | {"conflicts": as_lorewiki(listing["conflicts"])}).encode()
        return done

    def run(script, **options):
        lab = WithDjango(app.lab.folder.path)
        judged = runs.run(lab, script.__name__, script, WORKLOAD, tmp_path_factory.mktemp("runs"), **options)
        assert judged.verdict == "pass", [verdict for verdict in judged.verdicts if verdict.verdict != "pass"]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Operator, "_output", output)
        yield run


async def test_planned(app, drill):
    def planned(trial):
        trial.fault("lag", "rows", 1)
        switch_under_load(trial)
        trial.fault("lag", "rows", 0)
        switch_under_load(trial)

    await asyncio.to_thread(drill, planned, untested=NO_FAILOVER)
    await app.agree("wiki_page", "wiki_edit")


async def test_emergency(app, drill):
    def emergency(trial):
        # The judge would expect a stall of rows to lose pages. These travel in the journal, so none may be lost.
        failover = lose_writer(trial, 5, "blobs")
        trial.premise("dangling" in findings(trial, failover), "files that had not arrived")
        found = {line["finding"] for (kind, _), line in app.report().items() if kind != "media"}
        trial.expect(found <= {"maybe_lost"}, "no acknowledged row is lost")
        repair(trial)
        switch_under_load(trial)

    await asyncio.to_thread(drill, emergency)
    await app.agree("wiki_page", "wiki_edit")
    app.must("adopt")
