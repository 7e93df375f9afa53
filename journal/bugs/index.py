"""Writes README.md, which lists each bug's page under the folder of the first test that it names."""

import re
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
HEAD = """# The bugs

Each page says who found one bug, how it showed, its cause, its fix and its test. It is listed by that test's folder.
`python journal/bugs/index.py` writes this page.
"""

folders = {}
for file in sorted((ROOT / "tests").rglob("test_*.py")):
    for name in (file.name, *re.findall(r"def (test_\w+)", file.read_text())):
        folders.setdefault(name, file.parent.relative_to(ROOT).as_posix())

pages = defaultdict(list)
for page in sorted(set(HERE.glob("*.md")) - {HERE / "README.md"}):
    text = page.read_text()
    named = (path or folders.get(name) for path, name in re.findall(r"(tests/\w+)/|(test_\w+(?:\.py)?)", text))
    title = text.partition("\n")[0].removeprefix("# ")
    pages[next(filter(None, named), None)].append(f"- [{title}]({page.name})\n")

untested = pages.pop(None, [])
sections = [*sorted(pages.items()), ("With no test named", untested)]
(HERE / "README.md").write_text(HEAD + "".join(f"\n## {name}\n\n{''.join(lines)}" for name, lines in sections))
