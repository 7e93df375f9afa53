"""The record's format, the tracing of bodies, the mix of the load, and the measure of a pause."""

import lzma
import statistics
import zlib
from collections import Counter

import pytest
from markdown_it import MarkdownIt

from siteswitch_lab import seed
from siteswitch_lab.bench.service import service_figures
from siteswitch_lab.judge import bodies, record
from siteswitch_lab.judge.pauses import Pauses, around_faults
from siteswitch_lab.judge.record import NO_VERSION, SEED, UNTRACED, Call, RecordError, Step
from siteswitch_lab.judge.workload import Chooser, Workload, named_load

render = MarkdownIt().render


def test_a_record_survives_the_disk(tmp_path):
    calls = [
        Call("PUT", "page", "Page-1", "east", media=("File-1",), expects=NO_VERSION),
        Call("GET", "media", "F", "west"),
    ]
    steps = [Step("fault", "kill", ["east"], 1.0, 2.0)]
    for call in calls:
        record.append(tmp_path / "calls-0.jsonl", [call], Call)
    record.append(tmp_path / "steps.jsonl", steps, Step)
    assert record.load(tmp_path) == record.Record(calls, steps)


@pytest.mark.parametrize("content", ['{"format": 2}\n', '{"format": 1}\n{"role": "fau', ""])
def test_a_record_of_another_format_or_a_torn_one_is_refused(tmp_path, content):
    (tmp_path / "steps.jsonl").write_text(content)
    with pytest.raises(RecordError):
        record.load(tmp_path)


def test_versions_order_by_epoch_then_sequence():
    assert record.parse_version('"2-1"') > record.parse_version("1-999999") > record.parse_version("1-20") > NO_VERSION
    assert record.parse_version('W/"1-2"') == record.parse_version("") == NO_VERSION


def test_whole_bodies_are_traced_to_their_write():
    text, seeded = bodies.page_text("Page-1", 77), seed.page_text(1)
    assert 1900 < len(text) < 2200
    assert (
        bodies.trace_page("Page-1", text, render(text)) == bodies.trace_page("Page-1", None, render(text)) == (77, "")
    )
    assert bodies.trace_page("Page-1", seeded, render(seeded)) == (SEED, "")
    assert bodies.trace_file("File-1", bodies.file_bytes("File-1", 77)) == (77, "")
    assert bodies.trace_file("File-1", seed.file_bytes(1)) == (SEED, "")


def test_wrong_bodies_are_not():
    text, other = bodies.page_text("Page-1", 77), bodies.page_text("Page-1", 78)
    answers = [
        bodies.trace_page("Page-2", text, render(text)),
        bodies.trace_page("Page-1", text[:-40], render(text)),
        bodies.trace_page("Page-1", text, render(other)),
        bodies.trace_page("Page-1", None, render(text)[:1000]),
        bodies.trace_page("Page-1", None, render(seed.page_text(2))),
        bodies.trace_file("File-2", bodies.file_bytes("File-1", 77)),
        bodies.trace_file("File-1", bodies.file_bytes("File-1", 77)[:-1]),
        bodies.trace_file("File-1", b""),
    ]
    assert all(write == UNTRACED and flaw for write, flaw in answers)


@pytest.mark.parametrize("size", [1, 100, 700, 12_000, 2 << 20])
def test_a_body_of_any_size_is_traced_and_one_changed_byte_is_not(size):
    text, file = bodies.page_text("Page-1", 77, size), bodies.file_bytes("File-1", 77, size)
    assert size - 3 <= len(text) <= max(size, 85)
    assert len(file) == max(size, 40)
    assert bodies.trace_page("Page-1", None, render(text)) == bodies.trace_file("File-1", file) == (77, "")
    middle = text.rindex("len")
    assert bodies.trace_page("Page-1", None, render(f"{text[:middle]}X{text[middle + 1 :]}"))[0] == UNTRACED
    assert bodies.trace_file("File-1", file[:-1] + b"!")[0] == UNTRACED


def test_a_batch_of_bodies_compresses_no_better_than_real_ones():
    pages = "".join(bodies.page_text("Page-1", write, 12_000) for write in range(1, 200)).encode()
    files = b"".join(bodies.file_bytes("File-1", write) for write in range(1, 200))
    assert 1.8 < len(pages) / len(lzma.compress(pages)) < 4
    assert len(zlib.compress(files)) > 0.99 * len(files) < len(lzma.compress(files))


def test_a_write_is_served_by_any_of_its_tries_and_only_waiting_makes_a_gap():
    def put(write, start, end, status=200, **fields):
        return Call("PUT", "page", "Page-1", "east", start=start, end=end, status=status, write=write, **fields)

    resent = [put(2, 10, 10.5, 503), put(3, 11, 11.1, 503), put(2, 11.5, 12, attempt=1)]
    rare = [put(4, 0, 0.25, expects=1), put(5, 20, 20.5, 412, expects=1)]
    assert service_figures([put(1, 0, 0.1), *resent, *rare]) == {
        "writes_unserved": 1,
        "slowest_write_seconds": 2,
        "worst_gap_seconds": {"conditional page": 0.5, "page": 2},
    }
    assert service_figures([put(1, 0, 0.1), put(2, 1, 4, 0)])["worst_gap_seconds"] == {"page": 3}


def test_the_heavy_load_has_real_sizes_and_fills_three_fifths_of_its_link():
    load = named_load("heavy", 1000, 100, 400)
    chooser = Chooser(load, 0, 1)
    pages, files = ([chooser.size_of(kind) for _ in range(200_000)] for kind in ("page", "media"))
    assert (statistics.median(pages), statistics.median(files)) == pytest.approx((12_000, 300_000), rel=0.02)
    assert (max(pages), max(files)) == (2 << 20, 30_000_000)
    bits_per_second = 8 * 400 * (0.93 * 2 * statistics.mean(pages) + 0.02 * statistics.mean(files))
    assert bits_per_second / 1e6 / load.mbit == pytest.approx(0.6, rel=0.03)
    chooser.note_written(("media", "File-99"))
    reads = Counter(chooser.next_read() for _ in range(20_000))
    assert sum(count for key, count in reads.items() if key[0] == "media") == pytest.approx(8000, rel=0.05)
    assert reads["media", "File-99"] == pytest.approx(4000, rel=0.1)


def test_the_standard_mix():
    chooser = Chooser(Workload(range(1000), range(100)), 0, 1)
    writes = [chooser.next_write() for _ in range(100_000)]
    mix = Counter("delete" if method == "DELETE" else key[0] for method, key in writes)
    assert mix == pytest.approx({"page": 90_000, "media": 5000, "delete": 5000}, abs=10)
    keys = Counter(key[1] for _, key in writes)
    assert keys["Page-0"] / keys["Page-9"] == pytest.approx(10**0.8, rel=0.15)


def test_distinct_keys_are_distinct_across_workers():
    workload = Workload(range(4000), range(400), zipf=None)
    choosers = [Chooser(workload, index, 4) for index in range(4)]
    assert len({chooser.next_write()[1] for chooser in choosers for _ in range(900)}) == 3600


def test_an_outage_that_never_ends_has_a_gap_that_json_can_hold():
    calls = [
        Call("PUT", "page", "Page-0", "east", start=n / 2, end=n / 2, status=200 if n < 4 else 503) for n in range(10)
    ]
    steps = [Step("fault", "kill", ["east"], 2.0, 2.1), Step("sample", "status", [], 4.9, 5.0)]
    assert around_faults(record.Record(calls, steps)) == [{"fault": "kill east", "seconds": {"page": 3.5}}]


def test_a_pause_is_the_worst_kinds_whole_gap():
    def acknowledged(method, tenths):
        return [Call(method, "page", "Page-0", "east", status=200, end=n / 10) for n in tenths]

    refused = Call("DELETE", "page", "Page-0", "east", status=503, end=5.0)
    pauses = Pauses(
        [*acknowledged("PUT", [*range(50), *range(53, 100)]), *acknowledged("DELETE", [10, 40, 60, 70]), refused]
    )
    assert pauses.by_kind((4.8, 5.5)) == {"page": 0.4, "delete": 2.0}
    assert (pauses.worst_kind((4.8, 5.5)), pauses.worst_group((4.8, 5.5))) == (2.0, 0.4)


def test_the_surging_load_has_surges_a_narrow_link_and_text_that_compresses_by_half():
    load = named_load("surging", 1000, 100, 400)
    assert [load.surges.times_at(seconds) for seconds in (0, 24, 25, 39, 40)] == [1, 1, 1.5, 1.5, 1]
    assert load.mbit == named_load("heavy", 1000, 100, 400).mbit
    text = bodies.page_text("Page-1", write := bodies.fresh_write() + bodies.DENSE, 12_000)
    assert 1.8 < len(text) / len(zlib.compress(text.encode())) < 2.4
    assert bodies.trace_page("Page-1", text, render(text)) == (write, "")
