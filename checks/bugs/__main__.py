"""Plays cases that show bugs on real processes. Those in expected-to-fail.txt may show theirs, and no other may."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path

from catalogue import HERE, Case, Seen, all_cases
from open_bugs import expected_to_fail
from waits import now

# A process namespace ends whatever a case leaves running. The shell is its first process, which reaps orphans.
APART = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "sh"]
TOOLS = ["unshare", "ip", "nft", "strace", "prlimit", "mkfs.ext4", "mkfs.btrfs", "mkfs.exfat", "mount.exfat-fuse"]
TOOLS += ["mkntfs", "lowntfs-3g", "faketime", "setpriv", "nginx", "openssl"]
OF_THE_USER = ("INSTEP_", "AWS_")
# Some set-ups have to win a race. Only a set-up is tried again, never a case that has given its verdict.
SET_UP_TRIES = 3
GIB_PER_JOB = 3
# A case that needs room takes the place of so many others.
JOBS_PER_ROOMY_CASE = 4


class Outcome(Enum):
    PASSED = "ok"
    KNOWN = "known bug"
    NOT_SHOWN = "not shown"
    FAILED = "FAILED"
    NOT_RUN = "NOT RUN"


def what_is_missing() -> list[str]:
    missing = ["root"] * (os.geteuid() != 0) + [tool for tool in TOOLS if not shutil.which(tool)]
    missing += [device for device in ("/dev/fuse", "/dev/loop-control") if not os.path.exists(device)]
    nat = "table ip trial { chain out { type nat hook output priority -100; tcp dport 1 redirect to :2; }; }"
    if not missing and subprocess.run([*APART, "nft", nat]).returncode != 0:
        missing.append("namespaces, and NAT in nftables")
    return missing


def default_jobs() -> int:
    """Most of the time a case only waits, so memory limits them sooner than cores do."""
    gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
    return max(1, min(len(os.sched_getaffinity(0)) + 2, gib // GIB_PER_JOB))


def play_once(case: Case, options: argparse.Namespace, log: Path) -> Seen | None:
    environment = {k: v for k, v in os.environ.items() if not k.startswith(OF_THE_USER) and "proxy" not in k.lower()}
    with tempfile.TemporaryDirectory(prefix="instep-") as scratch, log.open("w") as out:
        folder, verdict = Path(scratch, "case"), Path(scratch, "verdict")
        folder.mkdir()
        os.chmod(scratch, 0o755)
        words = map(str, [sys.executable, "-B", HERE / "play.py", case.name, options.instep, folder, verdict])
        line = ["timeout", "--verbose", "-sKILL", str(2 * case.seconds + 180), *APART, *words]
        line += ["--control"] * options.control
        subprocess.run(line, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=environment)
        if not verdict.exists():
            return None
        is_shown, seen = json.loads(verdict.read_text())
        return is_shown, seen


def play(case: Case, options: argparse.Namespace, is_expected: bool) -> Outcome:
    began, outcome, seen = now(), Outcome.NOT_RUN, ""
    for attempt in range(options.tries):
        log = options.logs / f"{case.name.replace('/', '-')}-{attempt}.log"
        verdict = play_once(case, options, log)
        if verdict:
            is_shown, seen = verdict
            if is_expected:
                outcome = Outcome.KNOWN if is_shown else Outcome.NOT_SHOWN
            else:
                outcome = Outcome.FAILED if is_shown else Outcome.PASSED
            break
        last_line = log.read_text(errors="replace").strip().rpartition("\n")[2]
        print(f"{'':17}{case.name}: its set-up failed: {last_line[:300]}", flush=True)
    report = f"{outcome.value:10}{now() - began:4.0f} s {case.name}: {seen}"
    if options.shows_logs and outcome in (Outcome.FAILED, Outcome.NOT_RUN):
        report += "\n" + log.read_text(errors="replace")
    print(report, flush=True)
    return outcome


def choose(cases: dict[str, Case], parts: list[str]) -> list[Case]:
    def is_chosen(case: Case) -> bool:
        return case.name in parts if case.is_by_name else not parts or any(part in case.name for part in parts)

    return sorted(filter(is_chosen, cases.values()), key=lambda case: -case.seconds)


def main() -> bool:
    parser = argparse.ArgumentParser(prog="checks/bugs", description=__doc__)
    parser.add_argument("parts", nargs="*", help="play only the cases whose name has one of these")
    parser.add_argument("--instep", type=Path, default=Path("target/release/instep"), help="the binary to check")
    parser.add_argument("--list", action="store_true", help="name the cases, and play none")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all should pass")
    parser.add_argument("--strict", action="store_true", help="also fail if a known bug does not show")
    parser.add_argument("--jobs", type=int, default=default_jobs(), help="how many to play side by side")
    parser.add_argument("--tries", type=int, default=SET_UP_TRIES, help="how often to try a set-up")
    parser.add_argument("--logs", type=Path, help="keep the logs here, and print none")
    options = parser.parse_args()
    cases, expected = all_cases(), expected_to_fail()
    if unknown := sorted(expected - cases.keys()):
        parser.error(f"expected-to-fail.txt names cases that do not exist: {unknown}")
    if options.list:
        for case in cases.values():
            print(case.name, *["(expected to fail)"] * (case.name in expected), *["(only by name)"] * case.is_by_name)
        return True
    if unknown := [part for part in options.parts if not choose(cases, [part])]:
        parser.error(f"no case is chosen by {unknown}; some have to be named in full")
    if not options.instep.is_file():
        parser.error(f"{options.instep} is missing: run `cargo build --release`, or give --instep")
    if missing := what_is_missing():
        parser.error(f"this needs {', '.join(missing)}")

    options.instep, options.shows_logs = options.instep.resolve(), not options.logs
    if options.control:
        expected = set()
    outcomes: list[Outcome] = []
    with tempfile.TemporaryDirectory() as logs:
        options.logs = options.logs or Path(logs)
        options.logs.mkdir(parents=True, exist_ok=True)
        for needs_room, jobs in ((False, options.jobs), (True, max(1, options.jobs // JOBS_PER_ROOMY_CASE))):
            chosen = [case for case in choose(cases, options.parts) if case.needs_room == needs_room]
            with ThreadPoolExecutor(jobs) as pool:
                outcomes += pool.map(lambda it: play(it, options, it.name in expected), chosen)
    print(", ".join(f"{outcome.value}: {outcomes.count(outcome)}" for outcome in Outcome))
    return set(outcomes) <= {Outcome.PASSED, Outcome.KNOWN, *[Outcome.NOT_SHOWN] * (not options.strict)}


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
