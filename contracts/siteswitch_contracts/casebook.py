"""What `Casebook` promises. It needs the fixture `casebook`."""

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.operations import Operation, Switch

A, B, C = ("media", "z"), ("page", "100%_\0"), ("page", "b")


def operation(id_, started=1.0, revision=0):
    return Operation(id_, Switch(to="west"), "operator", started, revision=revision)


def finding(key, operation="one", version=5, state="open", note=""):
    return Finding(operation, key, version, "lost", ("rows", "blobs"), state, note)


async def test_an_operation_is_kept_only_at_a_higher_revision(casebook):
    assert await casebook.save(operation("one", revision=1))
    assert not await casebook.save(replace(operation("one", revision=1), reason="a rival"))
    assert await casebook.save(operation("two", started=2.0))
    assert await casebook.save(operation("one", revision=2))
    assert await casebook.operation("one") == operation("one", revision=2)
    assert await casebook.operation("absent") is None
    assert await casebook.operations(1) == [operation("two", started=2.0)]


async def test_a_line_only_moves_forward(casebook):
    await casebook.record([finding(A, state="conflict"), finding(A), finding(B, state="restored", note="first")])
    await casebook.record([finding(B, state="removed"), finding(C, state="restored"), finding(C, version=6)])
    await casebook.record([])
    kept = [finding(A, state="conflict"), finding(B, state="restored", note="first"), finding(C, version=6)]
    assert await casebook.findings() == kept
    assert await casebook.counts() == {("lost", "conflict"): 1, ("lost", "restored"): 1, ("lost", "open"): 1}


async def test_each_write_keeps_its_finding_and_a_line_is_settled_only_when_they_all_are(casebook):
    async def line_after(*findings):
        await casebook.record(findings)
        [line] = await casebook.findings("one")
        assert await casebook.counts() == {("lost", line.state): 1}
        return line.version, line.state

    assert await line_after(finding(A, version=5), finding(A, version=7), finding(A, version=6)) == (7, "open")
    assert await line_after(finding(A, version=7, state="removed")) == (6, "open")
    assert await line_after(finding(A, version=6, state="conflict")) == (5, "open")
    assert await line_after(finding(A, version=5, state="restored")) == (6, "conflict")
    assert await line_after(finding(A, version=6, state="discarded")) == (6, "discarded")
    each = await casebook.findings(each=True, limit=1)
    assert [(one.version, one.state) for one in each] == [(5, "restored"), (6, "discarded"), (7, "removed")]
    assert set((await casebook.changes("", 10))[2]) == set(each)


async def test_each_conflict_is_counted_though_its_line_shows_another_finding(casebook):
    await casebook.record([finding(A, version=5, state="conflict"), finding(A, version=6, state="conflict")])
    await casebook.record([finding(B, version=5, state="conflict"), finding(B, version=6), finding(C)])
    assert await casebook.conflicts() == len(await casebook.findings(None, ["conflict"], each=True)) == 3
    await casebook.record([finding(A, version=5, state="discarded")])
    await casebook.forget([finding(B, version=5, state="conflict")])
    assert await casebook.conflicts() == 1


async def test_a_keys_findings_can_be_read_from_a_version_on(casebook):
    wanted = [finding(A, version=6), finding(A, "two", version=7, state="restored"), finding(B, version=2)]
    await casebook.record([*wanted, finding(A, version=5), finding(A, version=8), finding(C, version=9)])
    await casebook.forget([finding(A, version=8)])
    found = await casebook.findings_from([(B, 0), (A, 6)])
    assert found == sorted(wanted, key=lambda one: one.identity)
    assert await casebook.findings_from([]) == []


async def test_a_forgotten_finding_is_left_out_until_it_changes(casebook):
    await casebook.record([finding(A), finding(B, "two", state="conflict")])
    await casebook.forget([finding(A), finding(B, "two")])
    assert await casebook.findings() == await casebook.findings(each=True) == [finding(B, "two", state="conflict")]
    assert (await casebook.counts(), await casebook.unsettled()) == ({("lost", "conflict"): 1}, {"two"})
    await casebook.record([finding(A, state="restored")])
    assert await casebook.counts("one") == {("lost", "restored"): 1}


async def test_findings_are_filtered_and_paged(casebook):
    lines = [finding(A), finding(A, "two", state="removed"), finding(B), finding(C, "two")]
    await casebook.record(lines[::-1])
    assert await casebook.findings("two") == [lines[1], lines[3]]
    assert await casebook.findings(states=["removed", "conflict"]) == [lines[1]]
    assert await casebook.findings(keys=[B, C]) == lines[2:]
    assert await casebook.findings(keys=[]) == []
    assert await casebook.findings(after=(A, "one"), limit=2) == lines[1:3]
    assert await casebook.counts("one") == {("lost", "open"): 2}


async def test_an_operation_is_unsettled_while_it_has_an_open_line_or_a_conflict(casebook):
    await casebook.record([finding(A), finding(B, "two", state="conflict"), finding(C, "three", state="removed")])
    assert await casebook.unsettled() == {"one", "two"}
    await casebook.record([finding(A, state="restored")])
    assert await casebook.unsettled() == {"two"}


async def test_following_the_changes_misses_nothing(casebook):
    cursor, operations, findings = "", {}, {}
    for revision, state in enumerate(["open", "restored"]):
        await casebook.save(operation("one", revision=revision))
        await casebook.record([finding(key, state=state) for key in (A, B, C)])
        while True:
            cursor, new_operations, new_findings = await casebook.changes(cursor, 2)
            if not new_operations and not new_findings:
                break
            operations |= {found.id: found for found in new_operations}
            findings |= {found.key: found for found in new_findings}
        assert operations == {"one": operation("one", revision=revision)}
        assert findings == {key: finding(key, state=state) for key in (A, B, C)}


async def test_routine_operations_hide_neither_a_running_one_nor_a_report(casebook):
    running = operation("running", started=1.0)
    reported = replace(operation("reported", started=2.0), outcome="done", resume={"report": "reported"})
    for saved in (running, reported, operation("routine", started=3.0)):
        await casebook.save(saved)
    await casebook.save(replace(operation("routine", started=3.0, revision=9), outcome="done"))
    assert await casebook.operations(2, routine=False) == [reported, running]


async def test_operations_are_ordered_by_the_journal_and_not_by_their_clocks(casebook):
    earlier, later = operation("earlier", started=2e9), operation("later", started=1.0)
    earlier.move_to(5)
    later.move_to(6)
    for saved in (later, earlier):
        await casebook.save(saved)
    assert await casebook.operations(1) == [later]
    assert await casebook.operations(2, routine=False) == [later, earlier]
