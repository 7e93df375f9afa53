"""The example Django site under load, through a planned switch and an emergency, judged from its clients' record."""

import asyncio
import time
import tomllib
from dataclasses import replace

import pytest
import tomli_w

from siteswitch_lab import seed
from siteswitch_lab.drills.base import NO_FAILOVER, findings, lose_writer, repair, switch_under_load
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.trial import Adopted
from siteswitch_lab.judge.workload import Workload, key_at
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import cores

pytestmark = pytest.mark.bare

WORKLOAD = Workload(range(1000), range(100), min(100, 15 * cores()), listing_share=0)


@pytest.fixture(scope="module")
def module_lab(tmp_path_factory):
    """With no files of its own, which would have the names of the old bucket's and keep those from being copied."""
    with Lab.up(tmp_path_factory.mktemp("lab"), pages=100, web=2) as lab:
        yield lab


@pytest.fixture(scope="module")
def drill(app, django_site, tmp_path_factory):
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    django_site.shell(
        "east",
        """from siteswitch_lab import seed
pages = Page.objects.bulk_create(Page(f"Page-{n}", seed.page_text(n)) for n in range(1000))
Edit.objects.bulk_create(Edit(page=page, summary=page.text[:100]) for page in pages)""",
    )
    # The bucket is left for a drill to adopt under load.
    whole = app.path.read_text()
    app.path.write_text(
        tomli_w.dumps((config := tomllib.loads(whole)) | {"adopt": {"tables": config["adopt"]["tables"]}})
    )
    app.must("adopt", "--overwrite-standby")
    app.path.write_text(whole)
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

    def run(script, old_files=False, workload=WORKLOAD, **options):
        lab, folder = WithDjango(app.lab.folder.path), tmp_path_factory.mktemp("runs")
        adopted = Adopted("wiki_page", old_files)
        judged = runs.run(lab, script.__name__, script, workload, folder, adopted=adopted, **options)
        assert judged.verdict == "pass", [verdict for verdict in judged.verdicts if verdict.verdict != "pass"]
        return {name: count for verdict in judged.verdicts for name, count in verdict.evidence.items()}

    return run


async def test_planned(app, django_site, drill):
    bucket = django_site.s3()
    for number in WORKLOAD.files:
        bucket.put_object(Bucket="uploads", Key=f"File-{number}", Body=seed.file_bytes(number))

    def planned(trial):
        with trial.load(file_share=0.4, delete_share=0.2):  # The old bucket's files are in use as they are copied.
            time.sleep(2)
            assert app.must("adopt")["buckets"]["media"]["objects"] == len(WORKLOAD.files)
        trial.fault("lag", "rows", 1)
        switch_under_load(trial)
        trial.fault("lag", "rows", 0)
        with trial.load(delete_share=0):  # A delete would void the cache, which the switch must do by itself.
            time.sleep(3)
            trial.switch()
            time.sleep(3)

    evidence = await asyncio.to_thread(drill, planned, old_files=True, untested=NO_FAILOVER)
    assert evidence["numbers from a sequence"] > 100
    assert evidence["answers from Django's cache"] > 100
    await app.agree("wiki_page", "wiki_edit")


async def test_emergency(app, drill):
    def emergency(trial):
        trial.fault("stall", "blobs")
        [put] = trial.send("PUT", [key_at("media", WORKLOAD.files.stop)])  # The load leaves this one alone.
        head = f"SELECT FROM siteswitch.heads WHERE key = 'media\\000{put.key}'::bytea"
        arrived = put.acknowledged and trial.wait_until(lambda: bool(asyncio.run(app.rows(trial.standby, head))))
        trial.premise(arrived, "a file's row that arrived without its bytes")
        failover = lose_writer(trial, 5, "rows", "blobs", files=WORKLOAD.files)
        trial.premise({"lost", "dangling"} <= findings(trial, failover).keys(), "files that had not arrived")
        found = {line["finding"] for (kind, _), line in app.report().items() if kind != "media"}
        trial.expect(found <= {"maybe_lost"}, "no acknowledged row is lost")
        repair(trial)
        switch_under_load(trial)

    await asyncio.to_thread(drill, emergency, workload=replace(WORKLOAD, files=range(WORKLOAD.files.stop + 1)))
    await app.agree("wiki_page", "wiki_edit")
    app.must("adopt")
