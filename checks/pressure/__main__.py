"""Benchmarks of nodes under pressure: backlogs, little memory, full disks and slow fsyncs.

They need root, as checks/bugs does. Each prints its figures beside their targets. It fails only if something is lost or
cannot be set up, since times depend on the machine.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "bugs"))

from bench import Bench
from scenes import SCENES
from waits import shell

HERE = Path(__file__).resolve().parent


def play(name: str, program: Path, folder: Path) -> None:
    shell("ip", "link", "set", "lo", "up")
    shell("mount", "-t", "tmpfs", "-o", "mode=755", "pressure", folder)
    with contextlib.closing(Bench(program, folder, False)) as bench:
        for figure in SCENES[name](bench):
            target = "" if figure.most is None else f" ({'MISSES' if figure.is_missed() else 'within'} {figure.most:g})"
            print(f"{name}: {figure.what}: {figure.value:.3g}{target}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="checks/pressure", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"of {', '.join(SCENES)}; by default all")
    parser.add_argument("--instep", type=Path, default=HERE.parents[1] / "target/release/instep", help="the program")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if unknown := set(given.names) - set(SCENES):
        parser.error(f"there is no benchmark {', '.join(sorted(unknown))}")
    if given.inside:
        play(given.names[0], given.instep, given.inside)
        return 0
    has_failed = False
    environment = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    for name in given.names or SCENES:
        with tempfile.TemporaryDirectory() as folder:
            apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B", str(HERE)]
            line = [*apart, name, "--instep", str(given.instep.resolve()), "--inside", folder]
            has_failed |= subprocess.run(line, env=environment).returncode != 0
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
