"""Records what apps send and get back under faults, and checks that against the promises. See README.md."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "bugs"))

import record
import rules
import showing
import tampering
from load import options, run

# For the set-up, and for all that follows the load.
SPARE_SECONDS = 420
# Each wait of a drill has a limit of its own, so this only ends a run whose own code hangs.
DRILL_SECONDS = 3000


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    play, check, tamper, show = (commands.add_parser(name) for name in ("play", "check", "tamper", "show"))
    for command in (play, check, show):
        command.add_argument("out", type=Path)
    options.declare(play)
    play.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    check.add_argument("--examples", type=int, default=2)
    tamper.add_argument("outs", type=Path, nargs="+")
    show.add_argument("start", type=float)
    show.add_argument("end", type=float)
    show.add_argument("--device")
    show.add_argument("--text", default="")
    show.add_argument("--width", type=int, default=330)
    return parser.parse_args()


def play_in_namespaces(seconds: int) -> int:
    limit = ["timeout", "-sKILL", str(seconds + SPARE_SECONDS)]
    apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "sh"]
    environment = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    return subprocess.run([*limit, *apart, sys.executable, "-B", *sys.argv, "--inside"], env=environment).returncode


def main() -> int:
    given = parse()
    if given.command == "play":
        if given.inside:
            return run.play(options.Options.of(given))
        return play_in_namespaces(given.seconds + DRILL_SECONDS * bool(given.drills))
    if given.command == "check":
        return rules.report(given.out, given.examples)
    if given.command == "tamper":
        return tampering.report(given.outs)
    for line in showing.lines(record.read(given.out), given.start, given.end, given.device, given.text):
        print(line[: given.width])
    return 0


if __name__ == "__main__":
    sys.exit(main())
