"""An honest run, written straight into a record, with hooks at which a test can plant a violation."""

from siteswitch_lab.judge.checker import judge
from siteswitch_lab.judge.record import EPOCH_STRIDE, SEED, Call, Finding, Record, Step, parse_version, show_version

SITES = ("east", "west")
NAMED = ("victim", "lost", "clash", "dangling", "deleted")


class Run:
    """East writes, a switch moves to west, west is lost, east takes over, and west is repaired."""

    def __init__(self, filler=60):
        self.calls, self.steps, self.lines = [], [], []
        self.clock, self.epoch, self.writer, self.serial = 0.0, 1, "east", 1000
        self.filler = [f"filler-{n}" for n in range(filler)]
        self.shown = {}
        for number, key in enumerate([*NAMED, *self.filler, "File"], 1):
            self.shown[key] = self.call("GET", key, "east", phase="opening", status=200, write=SEED, version=number)
        self.seeded = dict(self.shown)

    def call(self, method, key, site, **fields):
        start, self.clock = self.clock + 0.01, self.clock + 0.02
        kind = "media" if key == "File" else "page"
        self.calls.append(Call(method, kind, key, site, start=start, sent=start, end=self.clock, **fields))
        return self.calls[-1]

    def step(self, role, name, *args, seconds=1, findings=(), exit_code=0, **result):
        start, self.clock = self.clock + 0.01, self.clock + seconds
        self.steps.append(Step(role, name, list(args), start, self.clock, exit_code, result, list(findings)))
        return self.steps[-1]

    def version(self, epoch=None):
        self.serial += 1
        return (epoch or self.epoch) * EPOCH_STRIDE + self.serial

    def write(self, key, method="PUT", *, status=200, site=None, epoch=None, **fields):
        version = self.version(epoch)
        answer = {"version": version, "epoch": epoch or self.epoch} if status == 200 else {}
        call = self.call(method, key, site or self.writer, status=status, **{"write": self.serial, **answer, **fields})
        if status == 200:
            self.shown[key] = call
        return call

    def read(self, key, source=None, *, site=None, **fields):
        source = source or self.shown[key]
        if source.method == "DELETE":
            answer = {"status": 404}
        else:
            answer = {"status": 200, "write": source.write, "version": source.version, "media": source.media}
        return self.call("GET", key, site or self.writer, **{**answer, **fields})

    def replay(self, key, source):
        self.shown[key] = Call("PUT", "page", key, self.writer, write=source.write, version=self.version())

    def list(self, call, finding, state):
        self.lines.append((call.kind, call.key, show_version(call.version), finding, state))

    def conflict(self, call):
        self.conflicts.append({"kind": call.kind, "key": call.key, "version": show_version(call.version)})

    def lost_keys(self):
        """Less those that a test has the site serve all the same."""
        lost = (line for line in self.lines if line[3] == "lost" and line[1] in self.shown.keys() - self.served)
        return [key for _, key, version, *_ in lost if self.shown[key].version < parse_version(version)]

    def report(self, *, repaired=False):
        lines = [Finding(*line[:4], line[4] if repaired else "open") for line in self.lines]
        self.step("command", "report", "--operation", "7", findings=lines)

    def sweep(self, phase, sites, unavailable=(), **result):
        start = self.clock
        for site in sites:
            for key in self.shown:
                self.read(key, site=site, phase=phase, **({"status": 503} if key in unavailable else {}))
        self.step("survey", phase, *sites, keys=len(self.shown), **result).start = start

    def churn(self):
        for key in self.filler:
            self.read(key)
            self.write(key, redirects=1)
            self.read(key)
        for key in self.filler[:5]:
            self.write(key, "DELETE")
            for site in SITES:
                self.read(key, site=site)

    def move(self, name, site, **result):
        self.epoch, self.writer = self.epoch + 2, site
        return self.step("command", name, "--to", site, outcome="done", epoch=self.epoch, writer=site, **result)

    def play(self, **hooks):
        def hook(name):
            hooks.pop(name, lambda run: None)(self)

        self.unavailable, self.conflicts, self.served = ["dangling"], [], set()
        self.churn()
        hook("before_switch")
        self.move("switch", "west")
        hook("after_switch")
        self.churn()
        self.lost = self.write("lost")
        self.clash = self.write("clash")
        self.list(self.lost, "lost", "restored")
        self.list(self.clash, "lost", "conflict")
        self.conflict(self.clash)
        self.list(self.write("dangling"), "dangling", "restored")
        self.list(self.write("deleted", "DELETE"), "resurrected", "removed")
        self.shown.update(lost=self.seeded["lost"], clash=self.seeded["clash"])
        hook("before_failover")
        self.step("fault", "kill", "west")
        self.failover = self.move("failover", "east", operation=7, complete=True)
        self.report()
        self.write("clash")
        hook("after_failover")
        self.sweep("survey", ["east"], [*self.unavailable, *self.lost_keys()], epoch=self.epoch)
        self.report()
        self.step("fault", "start", "west")
        self.step("command", "rejoin", "--site", "west", outcome="done")
        self.replay("lost", self.lost)
        hook("after_repair")
        self.report(repaired=True)
        self.step("command", "conflicts", "list", conflicts=self.conflicts)
        self.sweep("closing", SITES)
        hook("at_the_end")
        assert not hooks
        return judge(Record(self.calls, self.steps))


def failures(verdicts):
    return {v.name: v.offending_keys for v in verdicts if v.verdict != "pass"}
