#!/usr/bin/env python3
"""Runs the shell examples of Markdown pages, so that the manual cannot drift from the product.

Usage: run-examples.py BINARY_FOLDER PAGE...

Every block fenced as `sh` runs. A page's blocks run in order in one `bash -euo pipefail`, in an
empty folder, with BINARY_FOLDER on PATH. What a page leaves running is stopped after it.
A comment before a block changes that:

    <!-- example: checkout -->       the block runs in the checkout
    <!-- example: skip REASON -->    the block does not run
    <!-- example: setup              these lines run too, unseen by readers
    ...
    -->
"""

import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parent.parent
PAGE_TIMEOUT_SECONDS = 1200
STOP_TIMEOUT_SECONDS = 20
BLOCK = re.compile(
    r"^<!-- example: setup\n(?P<setup>.*?)^-->"
    r"|^(?:<!-- example: (?P<mark>[^\n]*?) -->\s*?\n)?(?P<indent> *)```(?P<tag>\w*)[^\n]*\n(?P<body>.*?)^(?P=indent)```",
    re.DOTALL | re.MULTILINE,
)


def script_of(page: Path, scratch: str) -> tuple[str, int, int]:
    """Returns the page's examples as one script, with the counts of blocks run and skipped."""
    text = page.read_text(encoding="utf-8")
    parts, skipped = [], 0
    for block in BLOCK.finditer(text):
        place = f"{page}:{text.count(chr(10), 0, block.start()) + 1}"
        mark = block["mark"] or ""
        if block["setup"] is not None:
            body = block["setup"]
        elif block["tag"] in ("bash", "shell", "console"):
            sys.exit(f"{place}: tag shell examples as `sh`, and their output as `text`")
        elif block["tag"] != "sh":
            continue
        elif re.fullmatch(r"skip \S.*", mark):
            skipped += 1
            continue
        elif mark not in ("", "checkout"):
            sys.exit(f"{place}: unknown mark `{mark}`; use `checkout` or `skip REASON`")
        else:
            body = re.sub(f"(?m)^{block['indent']}", "", block["body"])
            if mark == "checkout":
                body = f"cd {shlex.quote(str(CHECKOUT))}\n{body}cd {shlex.quote(scratch)}\n"
        parts.append(f"echo {shlex.quote('--- ' + place)}\n{body}")
    return "".join(parts), len(parts), skipped


def stop_group(group: int) -> None:
    """Stops the process group that one page's shell led, and waits until it is empty."""
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    try:
        os.killpg(group, signal.SIGTERM)
        while time.monotonic() < deadline:
            time.sleep(0.05)
            os.killpg(group, 0)
        os.killpg(group, signal.SIGKILL)
    except ProcessLookupError:
        pass


def run_page(page: Path, environment: dict[str, str]) -> bool:
    """Runs one page, and returns whether all its examples succeeded."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile() as output:
        script, ran, skipped = script_of(page, scratch)
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=scratch,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            passed = shell.wait(PAGE_TIMEOUT_SECONDS) == 0
        except subprocess.TimeoutExpired:
            shell.kill()
            shell.wait()
            passed = False
        finally:
            stop_group(shell.pid)
        print(f"{'ok    ' if passed else 'FAILED'} {page}: {ran} blocks, {skipped} skipped", flush=True)
        if not passed:
            output.seek(0)
            print(output.read()[-6000:].decode(errors="replace"), flush=True)
        return passed


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("INSTEP_")}
    environment["PATH"] = f"{Path(sys.argv[1]).resolve()}{os.pathsep}{environment['PATH']}"
    results = [run_page(Path(page), environment) for page in sys.argv[2:]]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
