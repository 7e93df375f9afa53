"""Bringing a lab up, and taking it down."""

import errno
import itertools
import os
import random
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path

from siteswitch.journal.bookmark import Bookmark
from siteswitch.journal.log import FILE_NAME
from siteswitch_lab import binaries, configs, credentials, processes, readiness
from siteswitch_lab.errors import UsageError
from siteswitch_lab.folder import Folder, write_private
from siteswitch_lab.link import control
from siteswitch_lab.link.conditions import Conditions
from siteswitch_lab.locks import locked
from siteswitch_lab.nodes import Nodes
from siteswitch_lab.plan import PRODUCT_ROLES, SITES, Node, Options, Plan, on_one_machine, with_place
from siteswitch_lab.progress import console, step, timed
from siteswitch_lab.servers import server_for
from siteswitch_lab.servers.cassandra import Cassandra
from siteswitch_lab.servers.garage import Garage, loads_offline
from siteswitch_lab.waiting import in_parallel, wait_for


def up_on_one_machine(folder: Folder, options: Options, link: Conditions) -> None:
    def same(plan: Plan) -> bool:
        return plan.block is not None and plan.options == options

    up(folder, lambda: on_one_machine(options, free_block()), same, link=control.checked(link))


def up(
    folder: Folder,
    make_plan: Callable[[], Plan],
    same: Callable[[Plan], bool],
    *,
    link: Conditions | None = None,
    secrets: Path | None = None,
    wal: Path | None = None,
) -> None:
    """Make a new lab, or start the same one again on its disks. A failure leaves no process that was not there."""
    folder.path.mkdir(parents=True, exist_ok=True)
    with locked(folder.path / "up.lock"):
        again = folder.ready.exists()
        if again and not same(folder.plan):
            raise UsageError(f"{folder.path} holds a lab with other options. Use another folder, or remove it.")
        if not again:
            if folder.plan_file.exists():
                down(folder)
            folder.create(make_plan(), wal)
        was_running = any(server.roots() for server in Nodes(folder, folder.plan.local).servers)
        try:
            if again:
                _start_again(folder, link)
            else:
                credentials.install(folder, secrets)
                configs.write_all(folder)
                _start_new(folder, link)
        except BaseException:
            if not was_running:
                down(folder)
            raise


def down(folder: Folder) -> None:
    if not folder.plan_file.exists():
        console.print(f"{folder.path} holds no lab, so nothing was stopped.")
    elif folder.run.exists():
        nodes = Nodes(folder, folder.plan.local)
        processes.forbid_launches(folder)
        nodes.pause()  # So that none logs the end of the link.
        control.stop(folder)
        nodes.kill()
        for server in nodes.servers:
            Bookmark(server.disk / FILE_NAME).erase()


def add(folder: Folder, name: str, *, witness: bool) -> None:
    """Start a new place with empty stores, and list it in every configuration. Nothing else is restarted."""
    with locked(folder.path / "up.lock"):
        if folder.plan.block is None:
            raise UsageError("Only a lab on one machine can be given another place.")
        plan = with_place(folder.plan, name, free_block(), witness=witness)
        if len(plan.sites) > 3 or len(plan.places) - len(plan.sites) > 2:
            raise UsageError("A lab can be given one more site and one more witness.")
        control.traffic(folder)  # It refuses if the lab is down.
        folder.keep_plan(plan)
        if plan.options.store_tls or plan.has_patroni(name):  # Only those check the addresses in a certificate.
            credentials.certify(folder)
        control.traffic(folder)  # The link listens for the new place by the time that it answers.
        stores = Nodes(folder, [node for node in plan.select(name) if node.role not in PRODUCT_ROLES])
        with step(f"Starting {name}"):
            stores.start()
            in_parallel(lambda server: server.settle(), stores.servers)
            configs.write_all(folder)
            Nodes(folder, plan.select(name)).start()


def free_block() -> tuple[int, int]:
    """One of about 15,000 at random. A running lab's link holds its addresses, even while its nodes are dead."""
    while True:
        block = random.SystemRandom().randrange(16, 255), random.SystemRandom().randrange(0, 256, 4)
        plan = on_one_machine(Options(), block)
        try:
            socket.create_server((plan.proxy_host("west", plan.nodes[0]), plan.nodes[0].port())).close()
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            return block


def _start_new(folder: Folder, link: Conditions | None) -> None:
    plan = folder.plan
    # Cassandra's files are built while the machine's other stores are loaded.
    content = [node for node in plan.local if node.role == "content" and plan.here]
    others = [node for node in plan.local if node.role not in PRODUCT_ROLES and node not in content]
    if content:
        binaries.fetch()
        jobs = [partial(_start_and_load, folder, others), *(partial(_preload, folder, node) for node in content)]
        in_parallel(lambda job: job(), jobs)
    else:
        _start_and_load(folder, others)
    if plan.here:
        # Other hosts may use these disks from now on, so a power cut must not lead to a fresh start.
        os.sync()
        write_private(folder.ready, "")
    if not plan.options.stores_only:
        with step("Starting the harness and Lorewiki"):
            Nodes(folder, plan.local).start()
            if plan.block:
                readiness.wait_for_harness(folder)
    _set_link(folder, link)  # Until here the link has had no delay, which saves time.
    if plan.block and not plan.options.stores_only:
        readiness.wait_for_web(folder)
    write_private(folder.ready, "")


def _start_and_load(folder: Folder, nodes: list[Node]) -> None:
    plan, stores = folder.plan, Nodes(folder, nodes)
    for server in stores.servers:
        if isinstance(server, Garage):
            server.loading = bool(plan.block) and loads_offline(plan, server.node)
    with step("Starting the stores"), timed(folder.timings, "starting the stores"):
        stores.start()
        in_parallel(lambda server: server.settle(), stores.servers)
    if not plan.options.stores_only or plan.options.pages or plan.options.media:
        _load(folder)


def _preload(folder: Folder, node: Node) -> None:
    with timed(folder.timings, "content"):
        Cassandra(folder, node).preload()
    with timed(folder.timings, "joining the ring"):
        Nodes(folder, [node]).start()


def _leads(folder: Folder) -> bool:
    """The first controller's host does. Only a meter can show that it is missing, and then the next takes its place."""
    plan = folder.plan
    controllers = plan.select(SITES[0], "controller")
    if plan.here not in {node.host for node in controllers}:
        return plan.here is None
    before = {node.host for node in itertools.takewhile(lambda node: node.host != plan.here, controllers)}
    meters = {node.host: server_for(folder, node) for node in plan.select(role="meter")}
    return all(host in meters and not meters[host].arrives() for host in before)


def _load(folder: Folder) -> None:
    """Hosts load their shares, the first controller's finishes, and those that use the data wait."""
    from siteswitch_lab import loading  # It imports the stores' drivers, which no other command needs.

    plan = folder.plan
    leads = _leads(folder)
    roles = {node.role for node in plan.local}
    if (leads or loading.has_a_share(plan)) and (plan.block or not loading.is_loaded(folder)):
        with step(f"Loading {plan.options.pages:,} pages and {plan.options.media:,} files"):
            loading.load(folder, leads=leads)
    if not leads and roles & {"scribe", "auditor", "controller", "web"}:
        # No controller starts sooner. Hundreds of machines that asked the stores would slow the load.
        controllers = itertools.cycle(Nodes(folder, plan.select(role="controller")).servers)
        with step("Waiting for the data to be loaded"):
            seconds = plan.options.load_minutes * 60
            wait_for(folder, "the load", lambda: next(controllers).listens(), seconds=seconds, pause_seconds=1)


def _start_again(folder: Folder, link: Conditions | None) -> None:
    with step("Starting the lab again, on its disks"):
        Nodes(folder, folder.plan.local).start()
        _set_link(folder, link)
        if folder.plan.block and not folder.plan.options.stores_only:
            readiness.wait_for_a_writer(folder)


def _set_link(folder: Folder, link: Conditions | None) -> None:
    if link:
        with control.changing(folder) as conditions:
            conditions.rtt_ms, conditions.mbit = link.rtt_ms, link.mbit
            conditions.cuts, conditions.lags, conditions.stalls = set(), {}, set()
