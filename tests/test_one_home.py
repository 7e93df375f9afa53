"""Each recovery rule is written once. This code would bypass its home."""

import ast
import re
from functools import cache
from pathlib import Path

import pytest

import siteswitch

ROOT = Path(siteswitch.__file__).parent


@cache
def nodes():
    trees = {str(path.relative_to(ROOT)): ast.parse(path.read_text(encoding="utf-8")) for path in ROOT.rglob("*.py")}
    return [(path, node) for path, tree in trees.items() for node in ast.walk(tree)]


def is_call_of(node, name):
    return isinstance(node, ast.Call) and ast.unparse(node.func).rpartition(".")[2] == name


def reads(kind, pattern):
    return lambda node: isinstance(node, kind) and re.search(pattern, ast.unparse(node))


HOMES = {
    "putting a body back": (reads(ast.keyword, r"^replace=(?!(item\.)?replace$)"), "replication/restore.py"),
    "asking whether a version is void": (reads(ast.Compare, r"^(above|low) < .* < (below|high)$"), "protocol/voids.py"),
    "passing over a cache node's silence": (reads(ast.Call, r"\.evict\(.*set\(\)\)$"), "replication/evict.py"),
    "distrusting the nodes that an eviction missed": (
        reads((ast.GeneratorExp, ast.For), r"(?si)^(?=.*distrust\()(?=.* in sorted\()"),
        "replication/evict.py",
        "scribe/shards.py",  # A scribe writes the entry itself, where everyone else has to call it.
    ),
    "asking whether a database restarted meanwhile": (
        reads((ast.Compare, ast.ListComp), r"\)\.life\b|^\[\w+\.life for"),
        "site/snapshot.py",
    ),
    "reading an operation's stored state": (
        reads(ast.Attribute, r"(?<!self)(?<!session)(?<!_background)\.resume$"),
        "protocol/operations.py",
    ),
    "telling the journal of a loss": (lambda call: is_call_of(call, "Lose"), "replication/losses.py"),
    "taking the watermarks for leave to erase": (
        lambda call: is_call_of(call, "verified_everywhere"),
        "protocol/horizon.py",
        "scribe/shards.py",  # It forgets a void range, once both sites have undone it.
        "recovery/losses/release.py",  # It only waits for them, and then goes by the findings.
    ),
    "setting a row aside": (lambda call: is_call_of(call, "strand"), "replication/losses.py"),
    "making up a lost write's intent": (
        lambda call: is_call_of(call, "Loss") and any(is_call_of(argument, "Intent") for argument in call.args),
        "stores/postgres/columns.py",  # It only reads a stored one back. Everyone else calls `loss_of`.
    ),
}


@pytest.mark.parametrize("job", HOMES)
def test_a_job_is_done_only_in_its_home(job):
    does_it, *homes = HOMES[job]
    assert {path for path, node in nodes() if does_it(node)} == set(homes)


def test_auditors_are_chosen_only_in_their_home():
    """So nothing else may read a place's list of them."""
    readers = {
        str(path.relative_to(ROOT))
        for path in ROOT.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8")))
        if isinstance(node, ast.Attribute) and node.attr == "auditors" and not ast.unparse(node.value).endswith("site")
    }
    assert {path for path in readers if not path.startswith("config/")} == {"site/auditors.py"}
