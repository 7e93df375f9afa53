"""The parts of a large run that need no lab: what the readers ask for, and which answers they pass."""

import asyncio
import dataclasses
import itertools
import random
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from lorewiki.render import render
from siteswitch.protocol.keys import key_hash
from siteswitch_lab import inventory, lifecycle, seed
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge import bodies
from siteswitch_lab.judge.record import NO_ANSWER
from siteswitch_lab.judge.zipf import Zipf
from siteswitch_lab.plan import Options, Plan, name_nodes
from siteswitch_lab.scale import layout
from siteswitch_lab.scale.balancer import TIMEOUT_S, Read, Site
from siteswitch_lab.scale.crowd import deal
from siteswitch_lab.scale.demand import Demand
from siteswitch_lab.scale.reader import ABSENT, Reader


def laid_out(tmp_path, cells, site_machines):
    hosts = (f"10.0.{number >> 8}.{number & 255}" for number in itertools.count(1))
    counts = {"clients": 3, "witness": 3, "east": site_machines, "west": site_machines + 2}
    machines = {place: list(itertools.islice(hosts, count)) for place, count in counts.items()}
    (tmp_path / "hosts.toml").write_text(layout.inventory(dataclasses.replace(layout.SPREAD, cells=cells), machines))
    return inventory.read(tmp_path / "hosts.toml", "10.0.0.1")


def test_the_full_size_is_laid_out_on_fewer_than_a_thousand_machines(tmp_path):
    plan = laid_out(tmp_path, 40, 457)
    assert (plan.options.pages, plan.options.media) == (40_000_000, 400_000_000)
    assert len(plan.select("west", "web")) == 120
    assert len({node.host for node in plan.nodes}) == 920
    with pytest.raises(UsageError, match="east needs 457 machines, and has 456"):
        laid_out(tmp_path, 40, 456)


def plan_of_run(tmp_path, run):
    """From the machines that it says it needs, in any order."""
    hosts, machines = (f"10.0.{number >> 8}.{number & 255}" for number in itertools.count(1)), {}
    for need in layout.RUNS[run].needs():
        machines.setdefault(need["place"], []).extend(f"{next(hosts)}:{need['cores']}" for _ in range(need["count"]))
    for names in machines.values():
        random.Random(0).shuffle(names)
    (tmp_path / "hosts.toml").write_text(layout.inventory(layout.RUNS[run], machines))
    cores = {name.split(":")[0]: int(name.split(":")[1]) for names in machines.values() for name in names}
    return inventory.read(tmp_path / "hosts.toml", "10.0.0.1"), cores


@pytest.mark.parametrize(
    ("run", "size"),
    {
        "A": (10, 40, 1_000_000, 10_000_000),
        "B": (94, 394, 400_000, 4_000_000),
        "C": (254, 1194, 40_000_000, 400_000_000),
        "D": (998, 1042, 400_000, 4_000_000),
    }.items(),
)
def test_each_run_is_laid_out_on_its_machines_and_cores(tmp_path, run, size):
    plan, cores = plan_of_run(tmp_path, run)
    hosts = {node.host for node in plan.nodes}
    assert (len(hosts), sum(map(cores.get, hosts)), plan.options.pages, plan.options.media) == size


def test_each_reader_has_the_keys_of_a_web_process_beside_it_and_none_of_an_absent_hosts_are_left_out(tmp_path):
    plan, cores = plan_of_run(tmp_path, "C")
    webs = plan.select("west", "web")
    host_of_part = {plan.share_of(web).member * 40 + plan.share_of(web).cell: web.host for web in webs}
    assert {cores[web.host] for web in webs} == {6} and plan.options.memory_mib.web == 2400
    for reader in (reader for reader in deal(plan, ()) if reader.sites == ["west"]):
        assert [host_of_part[part] for part in reader.parts] == [reader.node.host]
    rest = [reader for reader in deal(plan, {webs[7].host}) if reader.sites == ["west"]]
    assert len(rest) == 117 and sorted(part for reader in rest for part in reader.parts) == list(range(120))


async def test_a_read_that_times_out_fails_once_and_its_connection_is_used_again():
    [node] = nodes = name_nodes([("east", "web", "127.{}.{}.2".format(*lifecycle.free_block()))])
    asked, ended, stall_is_over, callers = asyncio.Event(), asyncio.Queue(), asyncio.Event(), set()

    async def stalled(reader, writer):
        while b"/serving" not in await reader.readuntil(b"\r\n\r\n"):
            callers.add(writer)
            asked.set()
            await stall_is_over.wait()
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n")
        writer.close()

    async with await asyncio.start_server(stalled, node.host, node.port()):
        plan = Plan(options=Options(), nodes=nodes)
        site = Site(plan, "east", [0], {}, lambda _, read, status, *__: ended.put_nowait((read.number, status)))
        site.send(Read(time.time() - TIMEOUT_S, False, 1, False))
        await asked.wait()
        site.expire(time.time())
        assert await ended.get() == (1, NO_ANSWER)
        stall_is_over.set()
        async with asyncio.timeout(30):
            while not site._webs[0]._idle:
                await asyncio.sleep(0.01)
        site.send(Read(time.time(), False, 2, False))
        assert await ended.get() == (2, 200) and len(callers) == 1


@pytest.mark.parametrize("number", [0, 7, 123_456])
def test_a_loaded_page_is_what_lorewiki_would_render(number):
    assert seed.page_html(number) == render(seed.page_text(number).encode())


@pytest.mark.parametrize("skew", [0, 0.8, 1.0])
def test_ranks_beyond_the_table_follow_the_same_law(skew):
    weights, zipf = list(itertools.accumulate(rank**-skew for rank in range(1, 1_000_001))), Zipf(1_000_000, skew)
    for rank in (0, 5, 199_999, 200_000, 654_321, 999_999):
        assert zipf.rank((weights[rank] - (rank + 1) ** -skew / 2) / weights[-1]) == rank


def test_the_readers_of_all_cells_together_ask_for_the_whole_load():
    options, rates = Options(pages=50_000, media=80_000), Counter()
    for cell in range(4):
        for rate, draws in Demand(options, [cell], 4).streams(1.0, 40_000, peers=1):
            for is_file, number, hot in itertools.islice(draws, 20_000):
                key = (seed.file_name if is_file else seed.page_name)(number)[0]
                assert hot or key_hash(key) % 4 == cell
                rates.update({"all": rate / 20_000, key[0]: rate / 20_000, key: rate / 20_000})
    assert rates["all"] == pytest.approx(40_000)
    assert rates["media"] == pytest.approx(2_000)
    for number in (0, 9):  # One is spread over the cells, and one is not.
        expected = 38_000 / (number + 1) / Zipf(50_000, 1.0).total
        assert rates["page", f"Page-{number}"] == pytest.approx(expected, rel=0.2)


async def test_a_reader_passes_only_the_whole_of_the_newest_version(tmp_path, monkeypatch):
    plan = laid_out(tmp_path, 1, 20)
    monkeypatch.setattr(seed, "PROSES", 10)
    reader, write = Reader(SimpleNamespace(plan=plan), plan.select(role="reader")[0]), random.getrandbits(60)

    def doubted(number, status, body=b"", version="0-1", news=()):
        reader.trade(news, 5.0)
        head = f'HTTP/1.1 {status} OK\r\nETag: "{version}"\r\n\r\n'.encode()
        reader._judge("west", Read(time.time(), False, number, False), status, head + body, len(head))
        return [(*answer[2:5], bool(answer[5]), answer[6]) for answer in reader.trade([], 6)]

    edited, new = render(bodies.page_text("Page-0", write).encode()), 2 * 10**12 + 7
    assert doubted(0, 200, seed.page_html(0)) == []
    assert doubted(0, 200, seed.page_html(1)) == [(200, 1, -1, True, 5.0)]
    assert doubted(0, 404) == [(404, *ABSENT, False, 5.0)]
    assert doubted(0, 200, edited, "2-7") == [(200, new, write, False, 5.0)]
    assert doubted(0, 200, edited, "2-7", news=[(0, new, write)]) == []
    assert doubted(0, 200, edited[:-60], "2-7") == [(200, new, -1, True, 5.0)]
    assert doubted(0, 200, seed.page_html(0)) == [(200, 1, 0, False, 5.0)]
    assert doubted(0, 404, news=[(0, *ABSENT)]) == []
    assert doubted(0, 200, edited, "2-7") == [(200, new, write, False, 5.0)]
    reader._task.cancel()
