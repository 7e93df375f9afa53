"""Checks the models in model/ exhaustively, and that the check fails when a safeguard is taken out."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODELS = Path(__file__).parents[2] / "model"
SOUND = [("epochs",), ("epochs", "WIPE"), ("epochs", "ALONE"), ("epochs", "SNAPSHOT"), ("leases",), ("takeover",)]
SOUND += [("carried",), ("carried", "KEYED=0"), ("carried", "UPLOADS", "FAILOVERS=1")]
SOUND += [("appends",), ("bars",), ("readers",), ("hang_ups",), ("hang_ups", "UNREAD")]
SOUND += [("armed",), ("drain",)]
SOUND += [("erasing",), ("owed",)]
SOUND += [("tables",), *(("tables", more, "TROUBLES=1") for more in ("DELETES", "SCHEMA", "INCOMPLETE"))]
SOUND += [("seats", "PUT", "TERMS=2"), ("seats", "DELETE", "TERMS=2", "CHANGES=2", "WITNESS")]
BROKEN = [
    ("appends", "LATE_WORD_COUNTS"),
    ("appends", "RESENT_BY_THE_CLOCK"),
    ("drain", "FAILED_COPY_NOT_PROBED"),
    ("drain", "DONE_WHILE_PROBING"),
    ("drain", "SILENT_LOOK_PASSES"),
    ("drain", "ONLY_THE_SHARE_THAT_NOTICED_BEGINS_AGAIN"),
    ("drain", "ANSWER_TO_AN_EARLIER_ATTEMPT_COUNTS"),
    ("drain", "NEWEST_WATERMARK_BELIEVED"),
    ("drain", "EARLIER_ROUND_STANDS"),
    ("drain", "FALLEN_WATERMARK_IGNORED"),
    ("drain", "NEW_INCARNATION_IGNORED"),
    ("owed", "BARE_BODY_OWED"),
    ("owed", "OWED_BEFORE_ITS_PARCEL_IS_SAFE"),
    ("owed", "ROW_OWED"),
    ("owed", "WRITER_VOUCHES_FOR_EARLIER_EPOCHS"),
    ("owed", "ERASED_ONCE_SETTLED"),
    ("owed", "DONE_AT_THE_OPENING"),
    ("owed", "DONE_ONCE_OVERTAKEN"),
    ("owed", "SUCCESSOR_FORGETS_THE_DEBT"),
    ("owed", "OWED_BODY_IS_DAMAGE"),
    ("owed", "WAY_BACK_AWAITS_THE_DEBT"),
    ("erasing", "ERASED_IN_A_RECOVERY"),
    ("erasing", "RETAINED_ONLY_WHILE_A_SITE_IS_AWAITED"),
    ("erasing", "ENDED_BEFORE_THE_STORES_ANSWER"),
    ("erasing", "ENDED_WITH_A_KEEPER_SILENT"),
    ("erasing", "VOTES_BEFORE_ITS_PARCELS"),
    ("erasing", "DENIES_ONCE_IT_VOTES"),
    ("seats", "ONE_ENTRY", "CHANGES=1", "TERMS=2"),
    ("seats", "OLD_VOTERS_FIRST", "CHANGES=1"),
    ("seats", "ANY_TWO_PLACES", "CHANGES=2", "TERMS=2"),
    ("seats", "ELECTED_BY_ITS_OWN_SEATS", "CHANGES=2", "TERMS=2"),
    ("seats", "HANDED_OVER_BEFORE_SHARING_IS_SAFE", "CHANGES=2", "TERMS=2"),
    ("seats", "CHANGE_BEFORE_OPENING_IS_SAFE"),
    ("seats", "ANY_SCRIBE_GIVES_BACK_AT_ONCE"),
    ("seats", "GUEST_MAY_OPEN", "PUT", "TERMS=2"),
    ("seats", "HANDED_OVER_BEFORE_MARKS", "PUT", "TERMS=2"),
    ("seats", "PARCELS_KEPT_FOR_MEMBERS_ONLY", "PUT", "TERMS=2"),
    ("seats", "CHANGE_BEFORE_READERS_KNOW", "DELETE", "TERMS=2", "CHANGES=2"),
    ("seats", "CLEARED_BY_EARLIER_SEATS", "DELETE", "TERMS=2", "CHANGES=2"),
    ("tables", "COMMITS_BEFORE_IT_IS_SAFE"),
    ("tables", "REFUSED_BEFORE_THAT_IS_SAFE"),
    ("tables", "NO_SAVEPOINT_OF_ITS_OWN"),
    ("tables", "LATE_INTENT_PLACED"),
    ("tables", "OPEN_ONES_NOT_ASKED_ABOUT"),
    ("tables", "STATUS_BELIEVED_AFTER_A_RESTART"),
    ("tables", "SERIALIZABLE"),
    ("tables", "INCOMPLETE", "REFUSED_BEFORE_THE_STANDBY_KNOWS"),
    ("tables", "SCHEMA", "MIGRATION_GIVEN_AFTER_A_RESTART"),
    ("tables", "SCHEMA", "MIGRATION_ACKNOWLEDGED_AS_IT_COMMITS"),
    ("tables", "DELETES", "DELETE_WAITS_FOR_NO_OUTCOME"),
    ("tables", "DELETES", "READERS_NOT_AWAITED"),
    ("tables", "DELETES", "OUTCOME_OF_A_DELETE_NOT_SAFE"),
    ("readers", "EPOCH_IGNORED"),
    ("readers", "LEASE_NEVER_ENDS"),
    ("readers", "RENEWED_FROM_THE_REPLY"),
    ("readers", "LOAN_COUNTED_FROM_THE_REPLY"),
    ("readers", "FAILOVER_WAITS_FOR_NOTHING"),
    ("readers", "OWN_KEEPER_IS_ENOUGH"),
    ("readers", "RESTART_FORGETS_THE_LEASE"),
    ("readers", "LOANS_NOT_RECALLED"),
    ("readers", "LENT_AFTER_YIELDING"),
    ("readers", "ONE_KEEPER_ASKED"),
    ("armed", "EVIDENCE_NOT_CHECKED_AGAIN"),
    ("armed", "EVIDENCE_OF_ONE_PLACE"),
    ("armed", "COUNTED_BEFORE_THE_SEAL"),
    ("armed", "OPENED_BEFORE_THE_COUNT"),
    ("armed", "ARMING_NOT_IN_THE_SEALED_STATE"),
    ("armed", "HOOKS_BEFORE_THE_OPENING"),
    ("armed", "NO_CLAIM"),
    ("armed", "NOTE_READ_BEFORE_THE_CLAIM"),
    ("armed", "DISARM_LOOKS_BEFORE_ITS_NOTE"),
    ("hang_ups", "NO_LOOK"),
    ("hang_ups", "UNREAD", "NO_HISTORY"),
    ("hang_ups", "SEEN_AFTER_THE_LOOK"),
    ("hang_ups", "SCRIBE_DOES_NOT_COMPARE"),
    ("hang_ups", "FORGOTTEN_PUTS_PASS"),
    ("bars", "BAR_IGNORED"),
    ("bars", "COMMIT_IGNORED"),
    ("bars", "UPHELD_FIRST"),
    ("bars", "NOT_UPHELD"),
    ("bars", "EPOCH_IGNORED"),
    ("bars", "NO_SECOND_LOOK"),
    ("carried", "RESEND_ACKNOWLEDGED_EARLY"),
    ("carried", "ACKNOWLEDGED_BEFORE_ITS_PARCEL"),
    ("carried", "REFUSED_BEFORE_THAT_IS_SAFE"),
    ("carried", "CONDITIONAL_PUT_EARLY_BESIDE_A_RIVAL"),
    ("carried", "NO_LOOK"),
    ("carried", "UPLOADS", "COMMITS_BEFORE_ITS_BODY"),
    ("carried", "UPLOADS", "COMMITS_BEFORE_ITS_ROW"),
    ("carried", "UPLOADS", "LARGE_PUT_EARLY"),
    ("carried", "RESEND_NOT_SHADOWED"),
    ("carried", "LOOK_BEFORE_THE_VERSION"),
    ("carried", "TWO_TRIES_EARLY"),
    ("carried", "COMMITTED_TRY_IGNORED"),
    ("carried", "LOST_TRY_IGNORED"),
    ("carried", "LATER_CONDITION_IGNORED"),
    ("carried", "DELETE_PASSES_AN_OPEN_PUT"),
    ("carried", "OPEN_PUT_NOT_APPLIED"),
    ("carried", "PUT_NOT_OVERRULED"),
    ("carried", "PARCEL_SENT_WITH_THE_INTENT"),
    ("carried", "KEPT_AFTER_THE_SEAL"),
    ("epochs", "NO_SEAL"),
    ("epochs", "PROMISED_TWICE"),
    ("epochs", "ONE_PROMISE_IS_ENOUGH"),
    ("epochs", "COMMIT_BEFORE_SAFE"),
    ("epochs", "TAKEOVER_FROM_THE_OTHER_SITE"),
    ("epochs", "HANDOFF_NUMBER_NOT_RESERVED"),
    ("epochs", "NO_DATABASE_FENCE"),
    ("epochs", "NO_DRAIN"),
    ("epochs", "WIPE", "EMPTY_KEEPER_VOTES"),
    ("epochs", "ALONE", "ALONE_IN_THE_NEXT_EPOCH"),
    ("epochs", "ALONE", "FAILOVER_IN_DOUBT"),
    ("epochs", "ALONE", "STANDBY_NEVER_ALONE"),
    ("epochs", "ALONE", "BLIND_WITHOUT_OWN_KEEPER", "TERMS=4", "ALONE_AT=1"),
    ("epochs", "SNAPSHOT", "RESTARTED_KEEPER_TRUSTED"),
    ("epochs", "SNAPSHOT", "BOTH_SITES_VOUCH"),
    ("epochs", "SNAPSHOT", "OLD_DISK_TAKES_ENTRIES"),
    ("leases", "NO_WAIT_FOR_READERS"),
    ("leases", "ONE_PLACE_LEASES"),
    ("leases", "LEASE_COUNTED_FROM_REPLY"),
    ("leases", "GRANTS_FORGOTTEN_AT_RESTART"),
    ("leases", "STORE_TRUSTED_BLINDLY"),
    ("leases", "UNSAFE_REFUSAL"),
    ("takeover", "NO_ARBITER"),
    ("takeover", "DEPOSED_PRIMARY_TAKES_KEY_BACK"),
    ("takeover", "RESTARTED_REPLICA_TRUSTED"),
    ("takeover", "DROPPED_REPLICA_PROMOTED"),
    ("takeover", "RESTARTED_PRIMARY_TRUSTED"),
    ("takeover", "READERS_NOT_TOLD"),
    ("takeover", "NAMED_BEFORE_CAUGHT_UP"),
    ("takeover", "RELEASE_ON_A_STALE_VIEW"),
    ("takeover", "COMPARED_WITH_A_CHOSEN_PEER"),
]

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs Spin and a C compiler: apt-get install spin gcc"
)


def verify(folder, model, *macros):
    """The verifier's report."""
    shutil.copy(MODELS / f"{model}.pml", folder)
    for command in (
        ["spin", *(f"-D{macro}" for macro in macros), "-a", f"{model}.pml"],
        ["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-n"],
    ):
        run = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        assert run.returncode == 0, run.stdout + run.stderr
    return run.stdout


@pytest.mark.parametrize("variant", SOUND, ids=" ".join)
def test_no_reachable_state_breaks_a_promise(tmp_path, variant):
    report = verify(tmp_path, *variant)
    assert "errors: 0" in report, report
    assert not re.search("Search not completed|depth too small|out of memory", report), report


@pytest.mark.parametrize("variant", BROKEN, ids=" ".join)
def test_without_a_safeguard_there_is_a_counterexample(tmp_path, variant):
    assert "pan:1: assertion violated" in verify(tmp_path, *variant)
