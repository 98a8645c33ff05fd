#!/usr/bin/env python3
"""Checks that the relative links of Markdown pages lead to files and headings that exist.

Usage: check-links.py PAGE...
"""

import functools
import re
import sys
from pathlib import Path

CODE = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]*))?\)")


def prose_of(page: Path) -> str:
    return CODE.sub("", page.read_text(encoding="utf-8"))


@functools.cache
def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> list[str]:
    broken = []
    for path, anchor in LINK.findall(re.sub(r"`[^`\n]*`", "", prose_of(page))):
        target = page.parent / path if path else page
        if not target.exists() or anchor and target.suffix == ".md" and anchor not in anchors_of(target):
            broken.append(f"{page}: {path}#{anchor}".rstrip("#"))
    return broken


if __name__ == "__main__":
    sys.exit("\n".join(link for page in sys.argv[1:] for link in broken_links(Path(page))) or None)
