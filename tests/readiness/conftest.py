import time
import urllib.error
import urllib.request

import pytest


class Operator:
    """What an operator and a load balancer see of one lab."""

    def __init__(self, lab):
        self.lab = lab

    def until(self, condition, seconds=40):
        deadline = time.monotonic() + seconds
        while not (result := condition()):
            assert time.monotonic() < deadline, f"The condition never held. {self.lab.run('check')[1]['problems']}"
            time.sleep(0.2)
        return result

    def site(self, name):
        return self.lab.run("status")[1]["sites"][name]

    def check(self, *options):
        code, result = self.lab.run("check", *options)
        assert code == (5 if result["problems"] else 0)
        return "\n".join(f"{each['where']}: {each['problem']}" for each in result["problems"])

    def http(self, site, path, method="GET", body=None):
        request = urllib.request.Request(self.lab.urls(site)[0] + path, body, method=method)
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return answer.status, answer.read().decode()

    def sees_all_well(self):
        self.until(lambda: not self.check() and self.site("east")["ready"] and self.site("west")["ready"], 90)

    def sees_west_unfit(self, cause):
        """Everything that speaks of readiness names the same cause, and a switch changes nothing."""
        epoch = self.lab.run("status")[1]["epoch"]
        for options in (["--dry-run"], []):
            code, result = self.lab.run("switch", "--to", "west", *options)
            assert (code, result["epoch"]) == (3, epoch), result["reason"]
            assert cause in result["reason"]
        assert cause in self.check()
        self.until(lambda: cause in " ".join(self.site("west")["problems"]))
        assert not self.site("west")["ready"]
        assert self.site("east")["ready"]
        code, result = self.lab.run("failover", "--to", "west", "--dry-run")
        assert code == 0
        assert cause in result["reason"]


@pytest.fixture
def operator_of():
    return Operator
