"""The list of what is expected to fail, and its agreement with the README's known issues."""

import re
from collections.abc import Collection

from catalogue import HERE

ROOT = HERE.parents[1]
TITLE, TEST = "## ", "test "


def _lines() -> list[str]:
    return [line for line in (HERE / "expected-to-fail.txt").read_text().splitlines() if line]


def _marked(mark: str) -> set[str]:
    return {line.removeprefix(mark) for line in _lines() if line.startswith(mark)}


def expected_to_fail() -> set[str]:
    return {line for line in _lines() if not line.startswith(("#", TEST))}


def _differences(listed: Collection[str], found: Collection[str], where: str) -> list[str]:
    stale = [f"not among {where}: {it}" for it in listed if it not in found]
    return stale + [f"not in expected-to-fail.txt: {it}" for it in found if it not in listed]


def disagreements() -> list[str]:
    known_issues = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    titles = re.findall(r"(?m)^- \*\*(.+?)\*\*", known_issues)
    sources = (file.read_text() for file in ROOT.glob("crates/**/*.rs"))
    tests = [name for source in sources for name in re.findall(r"(?s)#\[should_panic.*?\bfn (\w+)", source)]
    of_titles = _differences(_marked(TITLE), titles, "the README's known issues")
    if (ROOT / "docs/reference/known-issues.md").read_text().count("\n- **") != len(titles):
        of_titles.append("known-issues.md and the README do not list the same number of bugs")
    return of_titles + _differences(_marked(TEST), tests, "the tests that should panic")


if __name__ == "__main__":
    raise SystemExit("\n".join(disagreements()) or 0)
