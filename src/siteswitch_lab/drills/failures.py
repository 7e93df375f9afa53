"""The three failures that bite at scale."""

import time

from siteswitch_lab.drills.base import findings, lose_writer, repair, stall, switch_under_load, unstall
from siteswitch_lab.judge.trial import Trial


def lagging_blobs(trial: Trial) -> None:
    """Files stop arriving and the writer dies; the report names them with no scan."""
    failover = lose_writer(trial, 8, "blobs", file_share=0.3)
    files = sum(line.kind == "media" and line.finding == "dangling" for line in trial.report(failover).findings)
    trial.premise(files >= 10, "ten files whose row arrived without their bytes")
    repair(trial)
    switch_under_load(trial)


def dangling_rows(trial: Trial) -> None:
    """Rows run 30 s ahead of their content and files, and the writer dies."""
    failover = lose_writer(trial, 30, "content", "blobs")
    trial.premise(findings(trial, failover)["dangling"] >= 50, "fifty rows that arrived without their bodies")
    repair(trial)
    switch_under_load(trial)


def returning_deletes(trial: Trial) -> None:
    """Deletes and cached edits are stranded; then the copying reverses, twice."""
    failover = lose_writer(trial, 8, "rows", "content", "blobs", "cache", delete_share=0.25, file_share=0.2)
    trial.premise(findings(trial, failover)["resurrected"] >= 5, "five deletes that had not arrived")
    repair(trial)
    switch_under_load(trial)


def lagging_defaults(trial: Trial) -> None:
    """No store's changes arrive and the writer dies; each carried put is read back before anyone can replace it."""
    stores = ("rows", "content", "blobs", "cache")
    with trial.load(delete_share=0.1, file_share=0.2):
        time.sleep(3)
        stall(trial, *stores)
        time.sleep(8)
        trial.fault("kill", trial.writer)
    trial.survey(trial.failover())
    unstall(trial, *stores)
    repair(trial)
    switch_under_load(trial)
