"""Shows that the checker can fail: python doctor.py RECORD...

It takes a record that passes, falsifies one thing at a time, and expects the matching promise to break.
What one record has nothing for, it tries on the next.
"""

import gc
import multiprocessing
import sys

from check import Check, acknowledged, load, refused
from clients import other
from ledger import rows_of, version_of


def body_read(ack, when, site=None):
    """A made-up read of what that write wrote."""
    fields = {name: ack[name] for name in ("key", "version", "digest")}
    site = site or ack["site"]
    timing = {"t0": when, "t1": when + 0.001}
    return {"event": "read", "method": "GET", "site": site, "answered_by": site, "status": 200, **timing, **fields}


def puts(check):
    return [call for call in check.first_acks if call["method"] == "PUT"]


def vanish(read):
    read.update(status=404, version=None, detail="There is no such key.")


def undeleted_reads(check):
    """Reads at the writer of keys that were written once, never deleted and never reported."""
    for read in check.of["read"]:
        if read["status"] == 200 and "/once-" in read["key"] and not check.states[read["key"]]:
            writes = [call for call in check.calls[read["key"]] if call["event"] == "write"]
            calm = all(call["method"] == "PUT" and call["t1"] < read["t0"] for call in writes)
            if calm and any(map(acknowledged, writes)) and check.is_at_writer(read):
                yield read


def second_site_acknowledges(events, check):
    call = check.first_acks[50]
    call["site"] = call["answered_by"] = other(call["site"])


def old_site_acknowledges_after_the_fence(events, check):
    first, last = check.first_acks[0], check.first_acks[-1]
    last.update(site=first["site"], answered_by=first["site"], version=(first["version"][0], 10**9))


def refused_write_is_read(events, check):
    tries = next(t for t in check.tries.values() if "digest" in t[0] and all(map(refused, t)))
    events.append(body_read(tries[-1] | {"version": (999, 1)}, tries[-1]["t1"] + 1))


def switch_loses_a_write(events, check):
    failovers = [operation["epoch"] for operation in check.failovers.values()]
    vanish(
        next(
            read
            for read in undeleted_reads(check)
            if check.site_of[read["version"][0]] != read["site"]
            and not any(read["version"][0] < epoch <= check.epoch_seen.before(read["t1"]) for epoch in failovers)
        )
    )


def switch_pauses_for_61_seconds(events, check):
    when = next(command for command in check.of["command"] if command.get("links_and_nodes_whole"))["t0"] + 0.001
    for event in events:
        for field in ("t0", "t1"):
            if event.get(field, 0) > when:
                event[field] += 61


def drop_a_line(check, finding):
    """Takes out the line of an acknowledged write to a key that was written once, and read back."""
    for report in check.of["report"]:
        for line in report["lines"]:
            key = f"{line['kind']}/{line['key']}"
            calls = check.calls[key]
            plain = "/once-" in key and all(call["method"] != "DELETE" and "resend" not in call for call in calls)
            shown = any(call["status"] == 404 and "sweep" in call for call in calls) or check.missing[key]
            if line["finding"] == finding and plain and shown and any(c in check.first_acks for c in calls[:2]):
                for each in check.of["report"]:
                    each["lines"] = [kept for kept in each["lines"] if kept["key"] != line["key"]]
                return
    raise StopIteration


def report_omits_a_lost_key(events, check):
    drop_a_line(check, "lost")


def report_omits_a_dangling_key(events, check):
    drop_a_line(check, "dangling")


def report_takes_six_minutes(events, check):
    check.of["report"][0]["operation"]["seconds"] = 360


def deleted_pair(check):
    for put in puts(check):
        for call in check.calls[put["key"]]:
            if call["method"] == "DELETE" and acknowledged(call) and call["version"] > put["version"]:
                return put, call
    raise StopIteration


def standby_serves_a_deleted_key(events, check):
    put, delete = deleted_pair(check)
    events.append(body_read(put, delete["t1"] + 0.001, other(delete["site"])))


def deleted_body_returns_under_a_new_version(events, check):
    put, _ = deleted_pair(check)
    events.append(body_read(put | {"version": (999, 1)}, events[-1]["t1"]))


def body_is_torn(events, check):
    next(undeleted_reads(check))["digest"] = "0" * 24


def body_is_another_keys(events, check):
    read = next(undeleted_reads(check))
    read["digest"] = next(put["digest"] for put in puts(check) if put["key"] != read["key"])


def page_is_served_without_its_file(events, check):
    page = next(read for read in undeleted_reads(check) if "trio" in read and read["key"].startswith("page/"))
    for read in check.of["read"]:
        if read.get("trio") == page["trio"] and read is not page:
            read.update(status=503, version=None, detail="It is missing.")


def writer_misses_its_write(events, check):
    vanish(next(r for r in undeleted_reads(check) if r["version"][0] == check.epoch_seen.before(r["t1"])))


def condition_is_ignored(events, check):
    call = next(call for call in check.first_acks if "if_match" in call and not check.states[call["key"]])
    call["if_match"] = (0, 1)


def resend_takes_effect_twice(events, check):
    for first, *others in check.tries.values():
        if acknowledged(first) and not check.states[first["key"]] and others and acknowledged(others[-1]):
            others[-1]["version"] = (999, 1)
            return
    raise StopIteration


def restored_write_is_absent(events, check):
    for key, states in check.states.items():
        calls = check.calls[key]
        plain = "/once-" in key and all(call["method"] != "DELETE" for call in calls)
        if plain and states and states[-1][1] == "restored" and any(c in check.first_acks for c in calls[:2]):
            for read in calls:
                if read["event"] == "read" and read["status"] == 200:
                    vanish(read)
            return
    raise StopIteration


def rejoining_site_denies_a_lost_key(events, check):
    """Both sites had it, and a later write to it was lost."""
    for report in check.of["report"]:
        for line in report["lines"]:
            key = f"{line['kind']}/{line['key']}"
            had = [read for read in check.settled[key] if read["t1"] < report["t1"]]
            calm = all(call["method"] != "DELETE" for call in check.calls[key])
            kept = all(state != "given_up" for _, state in check.states[key])
            if line["finding"] == "lost" and calm and kept and had and had[-1]["status"] == 200:
                events.append(read := body_read(had[-1], report["t1"], other(report["operation"]["writer"])))
                return vanish(read)
    raise StopIteration


def conflict_has_no_rival(events, check):
    for report in reversed(check.of["report"]):
        for line in report["lines"]:
            calls = check.calls[f"{line['kind']}/{line['key']}"]
            if line["state"] == "restored" and len({call["write"] for call in calls if "write" in call}) == 1:
                line["state"] = "conflict"
                for command in check.of["command"]:
                    if command["words"] == ["conflicts", "list"]:
                        command["answer"]["conflicts"].append(line)
                return
    raise StopIteration


def old_disk_loses_a_write_unreported(events, check):
    for read in undeleted_reads(check):
        if check.taken_back(check.calls[read["key"]]) and any(read is r for r in check.settled[read["key"]]):
            return vanish(read)
    for key, versions in check.damaged.items():
        if versions and "/once-" in key and any(call in check.first_acks for call in check.calls[key][:2]):
            for report in check.of["damage"]:
                report["lines"] = [line for line in report["lines"] if f"{line['kind']}/{line['key']}" != key]
            return None
    raise StopIteration


def file_stays_away(events, check):
    next(iter(check.of["vanished"]))["left"] = ["v1/media/once"]


def switch_leaves_a_body_behind(events, check):
    began = next(iter(check.of["switched"]))["t0"]
    read = next(read for read in check.of["read"] if read.get("sweep") == began)
    read.update(status=503, version=None, detail="It is missing.")


def sites_differ_in_the_end(events, check):
    vanish(next(reads for reads in check.settled.values() if reads and reads[-1]["status"] == 200)[-1])


def answer_names_another_site(events, check):
    check.first_acks[0]["answered_by"] = "north"


def last_balance(check, transaction):
    return [look for look in check.of["balanced"] if look["book"] == transaction["book"]][-1]["rows"]


def committed(check):
    for transaction in check.of["transaction"]:
        if transaction["outcome"] == "acknowledged" and not check.ledger.excuses[transaction["receipt"]]:
            yield transaction


def lone(check):
    """Acknowledged transfers whose rows nothing else wrote."""
    for transaction in committed(check):
        if transaction["moves"] and all(len(check.ledger.touching[row]) == 1 for row in rows_of(transaction)):
            yield transaction


def erase(check, transaction):
    for look in check.of["look"] + check.of["balanced"]:
        for row in rows_of(transaction):
            (look["rows"] or {}).pop(row, None)


def call_lost(check, state="restored", rows=rows_of):
    """A failover keeps every acknowledged transaction, so a record has no such lines to falsify. This adds them."""
    operation = next(operation for operation in check.failovers.values() if operation["complete"])
    earlier = [t for t in lone(check) if t["version"] and t["version"][0] < operation["epoch"]]
    transaction = earlier[-3]  # Its book is balanced after the report, and some transactions come after it.
    line = {"kind": "table:x", "version": "{}-{}".format(*transaction["version"]), "finding": "lost", "state": state}
    for report in check.of["report"]:
        if report["operation"]["operation"] == operation["operation"]:
            report["lines"] += [line | {"key": row} for row in rows(transaction)]
    return transaction


def transfer_is_applied_twice(events, check):
    transaction = next(lone(check))
    for account, amount in transaction["moves"].items():  # The sum of all balances stays right.
        last_balance(check, transaction)[account][1] += amount


def part_of_a_batch_is_lost(events, check):
    batch = next(t for t in committed(check) if len(t["adds"]) > 250)
    for note in batch["adds"][:250]:
        last_balance(check, batch).pop(note, None)


def failover_keeps_a_later_transaction(events, check):
    call_lost(check)


def failover_loses_a_transaction_and_says_so(events, check):
    erase(check, call_lost(check))


def transaction_vanishes_unreported(events, check):
    erase(check, next(lone(check)))


def report_omits_a_row_of_a_transaction(events, check):
    call_lost(check, rows=lambda transaction: [transaction["receipt"]])


def restored_transaction_is_absent(events, check):
    erase(check, call_lost(check))


def transaction_conflicts_with_nothing(events, check):
    erase(check, call_lost(check, "conflict"))


def refused_transaction_is_seen(events, check):
    transaction = next(t for t in check.of["transaction"] if t["outcome"] == "refused")
    last_balance(check, transaction)[transaction["receipt"]] = [transaction["number"], 0]


def deleted_row_is_seen(events, check):
    look = next(look for look in check.of["look"] if look["only"] and not look["cached"] and look["rows"] == {})
    look["rows"][look["only"]] = [check.ledger.touching[look["only"]][0]["number"], 0]


def commit_goes_round_the_guard(events, check):
    next(t for t in check.of["transaction"] if t["bypass"])["outcome"] = "acknowledged"


def number_is_given_twice(events, check):
    first, *_, last = committed(check)
    last["serial"] = first["serial"]


def one_loss_is_reported_twice(events, check):
    check.of["damage"][-1]["lines"].append(
        next(
            line
            for r in check.of["report"]
            for line in r["lines"]
            if line["finding"] == "lost" and line["kind"] == "page"
        )
    )


def kept_write_is_called_lost(events, check):
    for report in check.of["report"]:
        epoch = report["operation"]["epoch"]
        for read in undeleted_reads(check):
            if read["version"][0] < epoch <= check.epoch_seen.before(read["t0"]):
                (kind, key), version = read["key"].split("/", 1), "{}-{}".format(*read["version"])
                line = {"kind": kind, "key": key, "version": version, "finding": "lost", "state": "restored"}
                return report["lines"].append(line)
    raise StopIteration


def conflict_has_only_earlier_writes(events, check):
    for report in reversed(check.of["report"]):
        for line in report["lines"]:
            key = check.keys.get(f"{line['kind']}/{line['key']}")
            if key and line["state"] == "restored" and len(key.acks) > 1 and len(check.lines[key.key]) == 1:
                origins = {key.origin(number) for number in key.versions_of}
                if max(origins) == version_of(line) and all(acknowledged(w) or refused(w) for w in key.writes):
                    line["state"] = "conflict"
                    return
    raise StopIteration


def resolving_keeps_the_wrong_write(events, check):
    event = next(e for e in check.of["resolved"] if e["keep"] == "stranded" and e["outcome"] == "done")
    event["after"] = event["before"]


def dry_run_moves_the_writer(events, check):
    move = next(c for c in check.of["command"] if c["words"][0] == "failover" and not c.get("changes_nothing"))
    move.update(changes_nothing=True)


def last_audit_finds_a_stale_row(events, check):
    next(iter(check.of["audit"]))["lines"].append({"kind": "page", "key": "x", "version": "1-1", "finding": "stale"})


def old_files(check, *methods):
    """The old bucket's keys that got exactly those writes, all acknowledged."""
    for key in check.keys.values():
        sent = [call for call in key.writes if not refused(call)]
        if sent and sent[0].get("old") and sent == key.acks and [call["method"] for call in sent[1:]] == list(methods):
            yield key


def old_file_is_not_adopted(events, check):
    for read in next(old_files(check)).reads:
        vanish(read)


def adoption_brings_back_a_deleted_file(events, check):
    events.append(body_read(next(old_files(check, "DELETE")).acks[0] | {"version": (999, 1)}, events[-1]["t1"]))


def deleted_file_stays_in_the_old_bucket(events, check):
    files = next(iter(check.of["handed_back"]))["files"]
    files[next(key for key, stored in files.items() if stored is None)] = "0" * 24


def django_calls(check, method):
    return (call for call in check.of["file"] if call["method"] == method and call["status"] == 200 and "site" in call)


def django_overwrites_a_file(events, check):
    events.append(next(django_calls(check, "POST")) | {"text": "another"})


def django_denies_a_file(events, check):
    deleted = {call["name"] for call in check.of["file"] if call["method"] == "DELETE"}
    next(c for c in django_calls(check, "GET") if c["name"] not in deleted and check.is_at_writer(c))["status"] = 404


def django_opens_a_deleted_file(events, check):
    asked = {
        call["name"] for call in check.of["file"] if call["method"] == "POST" and call.get("saved_as") != call["name"]
    }
    delete = next(call for call in django_calls(check, "DELETE") if call["name"] not in asked)
    text = next(call["text"] for call in check.of["file"] if call.get("saved_as") == delete["name"])
    events.append(delete | {"method": "GET", "text": text, "t0": delete["t1"] + 0.001, "t1": delete["t1"] + 0.002})


def cache_outlives_a_move(events, check):
    [look for look in check.of["look"] if look.get("cached") and look["rows"] is not None][-1]["made"] = 0


def new_column_loses_its_value(events, check):
    next(t for t in committed(check) if t.get("memo") and t["receipt"] in memos(check))["memo"] += 1


def memos(check):
    return {row for look in check.of["balanced"] for row in look["memos"]}


def resolving_keeps_the_wrong_row(events, check):
    event = next(e for e in check.of["row_resolved"] if e["keep"] == "stranded" and e["outcome"] == "done")
    event["after"] = event["lasting"] = event["before"]


def status_says_nothing_is_at_risk(events, check):
    for event in check.of["status"]:
        event["answer"]["at_risk_keys"] = 0


def lagging_omits_a_write(events, check):
    for event in check.of["lagging"]:
        event["answer"]["writes"] = event["answer"]["writes"][1:]


def whole_file_is_called_dangling(events, check):
    report = check.of["report"][-1]  # The first may follow a removal of files, which would excuse it.
    for read in check.of["read"]:
        if read["status"] == 200 and read["key"].startswith("media/once") and read["t1"] < report["t1"]:
            line = {"kind": "media", "key": read["key"][6:], "version": "{}-{}".format(*read["version"])}
            report["lines"].append(line | {"finding": "dangling", "state": "restored", "stores": ["blobs"]})


def abort_is_ignored(events, check):
    next(event for event in check.of["aborted"] if event["draining"])["switch"]["outcome"] = "done"


def one_process_holds_an_old_page(events, check):
    """The other processes of its site are right."""
    for key, settled in check.settled.items():
        if settled and settled[-1]["status"] == 200 and len(older := [a for a in puts(check) if a["key"] == key]) > 1:
            reads = [read for read in check.calls[key] if read.get("sweep") == settled[-1]["sweep"]]
            stale = [read for read in reads if read["process"] == 0][-1]
            return stale.update(version=older[0]["version"], digest=older[0]["digest"])
    raise StopIteration


def not_modified_names_another_version(events, check):
    next(read for read in check.of["read"] if read.get("not_modified"))["parts_agree"] = False


def verified_report_omits_a_removed_file(events, check):
    event = next(event for event in check.of["verified"] if event["away"])
    event["lines"] = event["damage"] = []


def verified_report_grows(events, check):
    first = next(r for r in check.of["report"] if r["operation"]["stores_verified"] and r["operation"]["complete"])
    line = {"kind": "page", "key": "x", "version": "1-1", "finding": "dangling", "state": "restored", "stores": []}
    events.append(first | {"lines": [*first["lines"], line]})


def crippled_site_is_ready(events, check):
    next(iter(check.of["crippled"]))["status"].update(ready=True, problems=[])


def switch_goes_to_a_crippled_site(events, check):
    next(event for event in check.of["crippled"] if "switch" in event)["switch"] = "done"


def mended_site_is_never_ready(events, check):
    check.of["mended"][-1]["sites"]["west"].update(ready=False, problems=["Something is wrong."])


def standby_says_it_is_writable(events, check):
    for event in check.of["writable"]:
        event["answers"] = [200]


def dead_shard_fails_every_cell(events, check):
    event = next(event for event in check.of["crippled"] if event["role"] == "rows" and len(event["cells"]) > 1)
    event["cells"] = [[503]] * len(event["cells"])


FORGERIES = {
    second_site_acknowledges: "one_writer",
    old_site_acknowledges_after_the_fence: "one_writer",
    refused_write_is_read: "refused_is_never_seen",
    switch_loses_a_write: "switch_loses_nothing",
    switch_pauses_for_61_seconds: "switch_pause",
    report_omits_a_lost_key: "report_omits_nothing",
    report_omits_a_dangling_key: "report_omits_nothing",
    report_takes_six_minutes: "report_in_time",
    standby_serves_a_deleted_key: "deletes_last",
    deleted_body_returns_under_a_new_version: "deletes_last",
    body_is_torn: "no_wrong_data",
    body_is_another_keys: "no_wrong_data",
    page_is_served_without_its_file: "page_needs_its_file",
    writer_misses_its_write: "writer_reads_its_writes",
    condition_is_ignored: "conditions_hold",
    resend_takes_effect_twice: "at_most_once",
    restored_write_is_absent: "repair",
    conflict_has_no_rival: "conflicts_have_rivals",
    rejoining_site_denies_a_lost_key: "no_wrong_data",
    old_disk_loses_a_write_unreported: "old_disk_hides_nothing",
    file_stays_away: "bodies_return",
    switch_leaves_a_body_behind: "switch_loses_nothing",
    sites_differ_in_the_end: "recovers",
    answer_names_another_site: "interface",
    transfer_is_applied_twice: "transactions_whole",
    part_of_a_batch_is_lost: "transactions_whole",
    failover_keeps_a_later_transaction: "transactions_whole",
    failover_loses_a_transaction_and_says_so: "transactions_kept",
    transaction_vanishes_unreported: "transactions_kept",
    report_omits_a_row_of_a_transaction: "report_omits_nothing",
    restored_transaction_is_absent: "repair",
    transaction_conflicts_with_nothing: "conflicts_have_rivals",
    conflict_has_only_earlier_writes: "conflicts_have_rivals",
    refused_transaction_is_seen: "refused_is_never_seen",
    deleted_row_is_seen: "deletes_last",
    commit_goes_round_the_guard: "one_writer",
    number_is_given_twice: "numbers_once",
    one_loss_is_reported_twice: "findings_are_true",
    kept_write_is_called_lost: "findings_are_true",
    resolving_keeps_the_wrong_write: "conflicts_settle",
    dry_run_moves_the_writer: "interface",
    last_audit_finds_a_stale_row: "recovers",
    old_file_is_not_adopted: "buckets_adopt",
    adoption_brings_back_a_deleted_file: "deletes_last",
    deleted_file_stays_in_the_old_bucket: "buckets_adopt",
    django_overwrites_a_file: "django_files",
    django_denies_a_file: "django_files",
    django_opens_a_deleted_file: "deletes_last",
    cache_outlives_a_move: "django_cache",
    new_column_loses_its_value: "columns_kept",
    resolving_keeps_the_wrong_row: "conflicts_settle",
    status_says_nothing_is_at_risk: "gauges",
    lagging_omits_a_write: "gauges",
    whole_file_is_called_dangling: "no_false_alarms",
    abort_is_ignored: "abort",
    one_process_holds_an_old_page: "recovers",
    not_modified_names_another_version: "no_wrong_data",
    verified_report_omits_a_removed_file: "stores_verified",
    verified_report_grows: "stores_verified",
    crippled_site_is_ready: "readiness",
    switch_goes_to_a_crippled_site: "readiness",
    mended_site_is_never_ready: "readiness",
    standby_says_it_is_writable: "readiness",
    dead_shard_fails_every_cell: "shards_go_on",
}


def offences_after(forge):
    """It runs in a fork of its own, so it may change the record."""
    try:
        forge(EVENTS, CHECK)
    except (StopIteration, IndexError, ValueError):
        return None
    return len(Check(EVENTS).offences[FORGERIES[forge]])


def main(paths):
    global EVENTS, CHECK
    gc.disable()
    outcomes = dict.fromkeys(FORGERIES, "NOTHING TO FORGE")
    for path in paths:
        CHECK = Check(EVENTS := load(path))
        left = [forge for forge, outcome in outcomes.items() if outcome != "caught"]
        with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=1) as pool:
            for forge, count in zip(left, pool.map(offences_after, left, 1), strict=True):
                if count is not None:
                    outcomes[forge] = "caught" if count > len(CHECK.offences[FORGERIES[forge]]) else "MISSED"
    for forge, outcome in outcomes.items():
        print(f"{forge.__name__:42} {FORGERIES[forge]:26} {outcome}")
    return int({*outcomes.values()} != {"caught"})


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
