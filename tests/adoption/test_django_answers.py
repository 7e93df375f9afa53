"""What a Django request is told is what became of it. The cases are in answering.py, and share one process."""

import asyncio
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

CASES = re.findall(r"^def ((?:[a-z]+_){3,}[a-z]+)\(\):", Path(__file__).with_name("answering.py").read_text(), re.M)
TENANT = """CREATE SCHEMA tenant AUTHORIZATION wiki; SET ROLE wiki;
            CREATE TABLE tenant.wiki_page (LIKE public.wiki_page INCLUDING ALL)"""


@pytest.fixture(scope="module")
def shell(app, django_site):
    for site in ("east", "west"):
        django_site.manage(site, "migrate")
    asyncio.run(app.everywhere(TENANT))
    for file in app.path.parent.glob("django*.toml"):
        file.write_text(file.read_text().replace('"wiki_*"', '"wiki_*", "tenant.*"'))
    app.must("adopt", "--overwrite-standby")
    command = [sys.executable, "manage.py", "shell", "-v0", "-c", "import answering; answering.serve()"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes, **django_site._options("east")) as process:
        yield process


@pytest.mark.parametrize("atomic_requests", [False, True])
@pytest.mark.parametrize("case", CASES)
def test_case(shell, case, atomic_requests):
    print(case, atomic_requests, file=shell.stdin, flush=True)
    failure = json.loads(shell.stdout.readline())
    assert not failure, failure
