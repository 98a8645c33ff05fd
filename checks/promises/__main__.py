"""Checks instep's promises from outside: real processes, public interfaces, faults, and a record of it all."""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import record
from disks import enter_own_mounts
from rig import Rig, Stalled
from scenario import Scenario
from tampering import every_lie_is_caught
from verdict import judge


def play(rig: Rig, options: argparse.Namespace) -> None:
    try:
        scenario = Scenario(rig, options.seed, options.relays)
        scenario.run(options.seconds, options.faults, options.upgrade_from and options.instep.resolve())
    except Stalled as error:
        rig.note("operator", "failure", why=str(error))
    finally:
        for process in rig.processes:
            process.stop()
            process.check_log()
        record.save(rig.entries, rig.folder / "record.jsonl")


def main() -> bool:
    parser = argparse.ArgumentParser(prog="checks/promises", description=__doc__)
    parser.add_argument("--instep", type=Path, default=Path("target/release/instep"), help="the binary to check")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults and the load, but not their timing")
    parser.add_argument("--seconds", type=float, default=120, help="how long to go on starting faults")
    parser.add_argument("--upgrade-from", type=Path, help="begin with this binary, and upgrade everything later")
    parser.add_argument("--faults", nargs="+", default=[], help="play each of these, and no others after the opening")
    parser.add_argument("--relays", action="store_true", help="run six nodes, which serve so little that they relay")
    parser.add_argument("--small-disks", action="store_true", help="give each process a tmpfs, and fill some")
    parser.add_argument("--record", type=Path, help="judge this record.jsonl instead of making one")
    options = parser.parse_args()
    if options.record:
        entries = record.load(options.record)
        return judge(entries) and every_lie_is_caught(entries)
    if not options.instep.is_file():
        parser.error(f"{options.instep} is missing: run `cargo build --release`, or give --instep")
    first = options.upgrade_from or options.instep
    if not first.is_file():
        parser.error(f"{first} is missing")
    if options.upgrade_from and first.samefile(options.instep):
        parser.error("--upgrade-from and --instep are the same file, so nothing would be upgraded")

    if options.small_disks and not enter_own_mounts():
        parser.error("--small-disks needs a system that allows `unshare -rm`")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    rig = Rig(first.resolve(), Path(tempfile.mkdtemp(prefix="instep-promises-")), options.small_disks)
    print(f"seed {options.seed}; unless all holds, the record, logs and data stay in {rig.folder}")
    play(rig, options)
    passed = judge(rig.entries) and every_lie_is_caught(rig.entries)
    for process in rig.processes:
        if process.disk:
            process.disk.unmount(keep_in=None if passed else rig.folder)
    if passed:
        shutil.rmtree(rig.folder)
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
