import json
import time
import urllib.error
import urllib.request
from urllib.parse import quote

import pytest


class Wiki:
    def __init__(self, lab):
        self._lab = lab

    def _ask(self, site, title, method, body=None, actor=None):
        url = f"{self._lab.urls(site)[0]}/pages/{quote(title, safe='')}"
        request = urllib.request.Request(url, body, {"Accept": "application/json"}, method=method)
        if actor:
            request.add_header("Lorewiki-Actor", actor.encode(errors="surrogateescape"))
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except urllib.error.HTTPError as error:
            return error

    def put(self, site, title, text, actor=None):
        with self._ask(site, title, "PUT", json.dumps({"text": text}).encode(), actor) as response:
            return response.status

    def delete(self, site, title, actor=None):
        with self._ask(site, title, "DELETE", actor=actor) as response:
            return response.status

    def get(self, site, title):
        """The page's text, or the status if there is none."""
        with self._ask(site, title, "GET") as response:
            return json.load(response)["text"] if response.status == 200 else response.status


@pytest.fixture
def wiki(lab):
    return Wiki(lab)


@pytest.fixture
def module_wiki(module_lab):
    return Wiki(module_lab)


@pytest.fixture
def wait_for():
    def wait_for(condition):
        deadline = time.monotonic() + 60
        while not condition():
            assert time.monotonic() < deadline, "the condition never held"
            time.sleep(0.1)

    return wait_for
