"""Forges a record in one way at a time, and shows that the checker notices: python doctor.py RECORD

A forgery counts only if its own rule breaks more often than it does in the true record.
"""

import concurrent.futures
import json
import sys
from pathlib import Path

from check import RULES, judge
from record import load

FORGERIES = []


def breaks(rule):
    return lambda forgery: FORGERIES.append((rule, forgery)) or forgery


def find(events, kind, test=lambda event: True, **facts):
    """The last such event."""
    return next(e for e in reversed(events) if e["event"] == kind and facts.items() <= e.items() and test(e))


def added(look, table):
    return [key for key, text in look["changed"].items() if text and key.startswith(table)]


def alter(look, key, **columns):
    look["changed"][key] = json.dumps(json.loads(look["changed"][key]) | columns)


def seen(events):
    """A transaction that a look showed, and its commit."""
    look = find(events, "look", lambda look: added(look, "receipts"))
    return find(events, "commit", tx=json.loads(look["changed"][added(look, "receipts")[0]])["tx"])


def hide(events, key):
    for look in events:
        look.get("changed", {}).pop(key, None)


def receipt(commit):
    return next(key for key in commit["writes"] if key.startswith("receipts"))


@breaks("acknowledged_kept")
def an_acknowledged_transaction_is_lost(events):
    hide(events, receipt(find(events, "commit", tx=[e for e in events if e.get("version") and "tx" in e][300]["tx"])))


@breaks("refused_absent")
def a_refused_transaction_is_kept(events):
    find(events, "end", tx=seen(events)["tx"])["outcome"] = "refused"


@breaks("whole")
def half_of_one_with_no_answer_is_kept(events):
    commit = seen(events)
    events.remove(find(events, "end", tx=commit["tx"]))
    commit["writes"]["children/0"] = json.dumps({"id": 0, "tx": commit["tx"]})


@breaks("whole")
def the_standby_shows_one_account_late(events):
    adopted = find(events, "adopted")["t"]
    moving = next(e["t"] for e in events if e["event"] == "moving")
    look = find(events, "look", lambda e: adopted < e["t"] < moving and added(e, "accounts"), site="west")
    del look["changed"][added(look, "accounts")[0]]


@breaks("whole")
def an_amount_is_rounded(events):
    def amount(look):
        return json.loads(look["changed"][added(look, "receipts")[0]])["amount"]

    look = find(events, "look", lambda e: added(e, "receipts") and amount(e) != round(amount(e), 2))
    alter(look, added(look, "receipts")[0], amount=round(amount(look), 2))


@breaks("possible_state")
def one_is_kept_without_the_one_before(events):
    hide(events, receipt(find(events, "commit", tx=next(n for n in seen(events)["rests_on"]))))


@breaks("invariants")
def money_is_made(events):
    look = find(events, "look", lambda look: added(look, "accounts"))
    alter(look, added(look, "accounts")[0], balance=10**6)


@breaks("invariants")
def a_child_is_missing(events):
    hide(events, added(find(events, "look", lambda look: added(look, "children")), "children")[0])


@breaks("deletes_last")
def a_deleted_row_is_read(events):
    probe = find(events, "probe")
    probe["rows"] = {probe["keys"][0]: "{}"}


@breaks("numbers_once")
def a_number_is_issued_twice(events):
    find(events, "end", outcome="acknowledged")["numbers"].append("parents.id=1")


@breaks("bypass_refused")
def a_bypass_commits(events):
    find(events, "begin", tx=seen(events)["tx"])["how"] = "bypass"


@breaks("first_copy")
def the_standby_serves_before_its_copy(events):
    observed = next(e["t"] for e in events if e["event"] == "command")
    events.append(
        find(events, "look") | {"t0": observed + 1, "t": observed + 2, "site": "west", "by": "", "changed": {}}
    )


@breaks("columns_kept")
def adopt_overwrites_a_new_column(events):
    look = find(events, "look", lambda look: look["settle"])
    first = next(e for e in events if any("grade" in (t or "") for t in e.get("changed", {}).values()))
    look["changed"][key] = first["changed"][key := added(first, "receipts")[0]]
    alter(look, key, grade=-1)


@breaks("no_table_conflict")
def a_table_has_a_conflict(events):
    find(events, "settle")["conflicts"].append({"kind": "table:bank_parents", "key": "1"})


@breaks("undone_is_listed")
def an_undone_transaction_is_not_listed(events):
    look = find(events, "look", lambda look: added(look, "receipts") and not look["settle"])
    commit = seen(events) | {"tx": "forged", "writes": {"receipts/0": '{"id": 0, "tx": "forged"}'}}
    events += [find(events, "begin") | {"tx": "forged"}, commit]
    events.append(look | {"by": "", "changed": commit["writes"]})


@breaks("sites_equal")
def the_sites_end_with_different_rows(events):
    find(events, "look", lambda look: look["settle"])["changed"]["receipts/0"] = '{"id": 0, "tx": "first"}'


@breaks("sites_equal")
def the_sites_end_with_different_files(events):
    find(events, "get", lambda read: read["settle"] and read["digest"])["digest"] = None


@breaks("file_bytes")
def a_refused_file_is_read(events):
    read = find(events, "get", lambda read: read["digest"] and not read["headers"])
    find(events, "answer", write=find(events, "send", digest=read["digest"])["write"])["outcome"] = "refused"


@breaks("file_headers")
def an_old_file_loses_its_type(events):
    find(events, "get", lambda read: read.get("headers"))["headers"] = {}


def old_bytes(events, test):
    read = find(events, "get", lambda read: read["settle"] and test(read))
    old = next(e for e in events if e["event"] == "old" and e["name"] == read["name"])
    read |= {"digest": old["digest"], "headers": old["headers"], "version": "99-1"}


@breaks("file_deletes_last")
def a_deleted_file_is_fetched_again(events):
    old_bytes(events, lambda read: read["name"].startswith("file") and not read["digest"])


@breaks("file_kept")
def a_replacement_is_lost(events):
    old_bytes(events, lambda read: read["digest"] and not read["headers"])


@breaks("file_kept")
def an_old_file_is_denied(events):
    find(events, "get", name="legacy-59")["digest"] = None


@breaks("old_code_followed")
def old_codes_delete_is_missed(events):
    old_bytes(events, lambda read: read["name"] == "legacy-0")


@breaks("commands")
def a_switch_goes_to_another_schema(events):
    find(events, "command", expect=["refused"])["outcome"] = "done"


@breaks("recovers")
def writes_never_return(events):
    find(events, "recovery")["recovered"] = False


def offences(index=None):
    events = load(Path(sys.argv[1]))
    if index is not None:
        FORGERIES[index][1](events)
    return {rule: len(found) for rule, found in judge(events).offences.items()}


if __name__ == "__main__":
    assert {rule for rule, _ in FORGERIES} == set(RULES)
    with concurrent.futures.ProcessPoolExecutor(3) as pool:
        true, *forged = pool.map(offences, [None, *range(len(FORGERIES))])
    noticed = [found.get(rule, 0) > true.get(rule, 0) for (rule, _), found in zip(FORGERIES, forged, strict=True)]
    for (rule, forgery), caught in zip(FORGERIES, noticed, strict=True):
        print("noticed" if caught else "MISSED ", rule, forgery.__name__)
    print(sum(noticed), "of", len(noticed))
    sys.exit(not all(noticed))
