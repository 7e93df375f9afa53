"""The faults of record.py. Each scene begins and ends with both sites well."""

import random
import signal
import threading
import time


def switch(shop, to):
    shop.run("switch", "--to", to)
    time.sleep(3)


def failover(shop, to, *words):
    shop.run("failover", "--to", to, *words)
    shop.sweep(to, "failover", last=150)
    shop.report()


def rejoin(shop, site):
    shop.run("rejoin", "--site", site)
    shop.report()
    time.sleep(4)


def moves(shop):
    """Switches, a power cut with the stores behind, and a cut after which the old writer lives on."""
    switch(shop, "west")
    switch(shop, "east")
    shop.fault("lag", "blobs", 3)
    shop.fault("lag", "rows", 3)
    time.sleep(5)
    shop.fault("kill", "east")
    failover(shop, "west")
    shop.fault("lag", "blobs", 0)
    shop.fault("lag", "rows", 0)
    shop.fault("start", "east")
    rejoin(shop, "east")
    shop.fault("cut", "west", "east")
    shop.fault("cut", "west", "witness")
    failover(shop, "east")
    shop.fault("heal")
    rejoin(shop, "west")
    shop.fault("pause", "east")
    shop.run("failover", "--to", "west")
    shop.fault("resume", "east")
    time.sleep(2)
    rejoin(shop, "east")
    switch(shop, "east")


def nodes(shop):
    """One node after another is killed or frozen, at either site, with switches in between."""
    for site, then in (("east", "west"), ("east", "east")):
        for number, role in enumerate(("scribe", "rows", "keeper", "blobs", "auditor", "cache", "rows")):
            name = shop.lab.nodes(site, role)[-1 if number == 6 else 0].name
            down, up = ("kill", "start") if (number + (then == "east")) % 2 else ("pause", "resume")
            shop.fault(down, name)
            time.sleep(3)
            shop.fault(up, name)
            time.sleep(8 if role == "rows" else 2)
        for name in ("gateway", "django"):
            shop.say(f"freeze and then kill the {name} at {site}")
            shop.signal(site, signal.SIGSTOP, [name])
            time.sleep(2)
            shop.signal(site, signal.SIGKILL, [name])
            shop.start(site)
            time.sleep(5)
        switch(shop, then)


def armed(shop):
    """Armed failovers answer a power cut, a cut and a freeze. If one declines, the operator fails over."""
    for old, new, down, up in (
        ("east", "west", [("kill", "east")], ("start", "east")),
        ("west", "east", [("cut", "west", "east"), ("cut", "west", "witness")], ("heal",)),
        ("east", "west", [("pause", "east")], ("resume", "east")),
    ):
        for _ in range(10):
            if shop.run("arm", "--to", new).get("outcome") == "done":
                break
            time.sleep(2)
        time.sleep(4)
        for fault in down:
            shop.fault(*fault)
        if shop.await_armed(new):
            shop.sweep(new, "failover", last=150)
            shop.report()
        else:
            failover(shop, new)
        shop.fault(*up)
        rejoin(shop, old)


def troubled(shop):
    """A node dies or freezes during each move, and after each power cut the old site is back within seconds."""

    def trouble():
        time.sleep(random.uniform(0.3, 1.5))
        role = random.choice(["scribe", "rows", "keeper", "blobs", "auditor", "controller"])
        name = random.choice(shop.lab.nodes(new, role) or shop.lab.nodes(new, "keeper")).name
        down, up = random.choice([("kill", "start"), ("pause", "resume")])
        shop.fault(down, name)
        time.sleep(3)
        shop.fault(up, name)

    for number in range(6):
        old = shop.writer
        new = shop.other(old)
        if is_lost := number % 3 == 1:
            shop.fault("kill", old)
        (thread := threading.Thread(target=trouble)).start()
        shop.run("failover" if is_lost else "switch", "--to", new)
        thread.join()
        if is_lost:
            shop.report()
            shop.fault("start", old)
            rejoin(shop, old)
        time.sleep(6)


def bounced(shop):
    """Large puts go bare in a stall, and the writer loses power. It is back after the failover, and then during it."""
    for back_s in (None, 1.0):
        old = shop.writer
        new = shop.other(old)
        shop.fault("stall", "blobs")
        time.sleep(5)
        shop.fault("kill", old)
        shop.fault("unstall", "blobs")
        if back_s:
            (timer := threading.Timer(back_s, shop.fault, ["start", old])).start()
        failover(shop, new)
        timer.join() if back_s else shop.fault("start", old)
        rejoin(shop, old)
    switch(shop, shop.other(shop.writer))


def rested(shop):
    """Each move and each fault comes after the deployment has had nothing to do, and the load is back at once."""
    for verb, role in (("switch", ""), ("kill", ""), ("kill", "rows"), ("pause", "scribe"), ("cut", "")):
        old = shop.writer
        new = shop.other(old)
        shop.awake.clear()
        time.sleep(9)
        threading.Timer(random.uniform(0, 0.5), shop.awake.set).start()
        if role:
            shop.fault(verb, name := shop.lab.nodes(old, role)[0].name)
            time.sleep(2)
            shop.fault("start" if verb == "kill" else "resume", name)
            time.sleep(6)
        elif verb == "switch":
            switch(shop, new)
        else:
            for targets in [(old,)] if verb == "kill" else [(old, new), (old, "witness")]:
                shop.fault(verb, *targets)
            failover(shop, new)
            shop.fault(*(("start", old) if verb == "kill" else ("heal",)))
            rejoin(shop, old)


def restored(shop):
    """Each database and the standby's blob store go back to a backup under load, with moves in between."""
    stores = ("west-rows-0", "west-blobs-0", "east-rows-0")
    shop.fault("snapshot", *stores)
    for name in stores:
        time.sleep(8)
        shop.fault("restore", name)
        time.sleep(8)
        shop.await_ready()
    switch(shop, "west")
    shop.fault("kill", "west")
    failover(shop, "east")
    shop.fault("start", "west")
    rejoin(shop, "west")


def lone(shop):
    """For `witness=false`."""
    switch(shop, "west")
    shop.fault("kill", "west")
    failover(shop, "east", "--confirm-down", "west")
    shop.fault("start", "west")
    rejoin(shop, "west")
    switch(shop, "west")


def reseated(shop):
    """The witness is replaced and then the sealing keys, and a power cut follows each at once."""
    shop.lab.add("observer", witness=True)
    shop.configure()
    time.sleep(5)
    shop.run("place", "add", "observer")
    time.sleep(3)
    for old, new, words in (
        ("east", "west", ["place", "replace", "witness", "--with", "observer"]),
        ("west", "east", ["rekey"]),
    ):
        shop.fault("lag", "rows", 3)
        shop.run(*words)
        shop.fault("kill", old)
        failover(shop, new)
        shop.fault("lag", "rows", 0)
        shop.fault("start", old)
        rejoin(shop, old)
    shop.run("place", "remove", "witness")
    switch(shop, "west")


def whole(shop):
    """One record of the failing nodes and of all that 0.7.0 adds."""
    nodes(shop)
    armed(shop)
    switch(shop, "east")
    reseated(shop)
