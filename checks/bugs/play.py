"""Plays one case. The runner starts this in network, mount and process namespaces of its own."""

import json
import os
import resource
import sys
import traceback
from pathlib import Path

from catalogue import all_cases
from rig import Rig
from waits import shell


def show_logs(rig: Rig) -> None:
    for process in rig.processes[:12]:
        if process.log_file.exists():
            print(f"-- {process.name}", *process.log_file.read_text(errors="replace").splitlines()[-12:], sep="\n")


def play(name: str, program: Path, folder: Path, verdict: Path, is_control: bool) -> None:
    shell("ip", "link", "set", "lo", "up")
    # faketime names files there for its process id, and ids repeat among the cases' namespaces.
    shell("mount", "-t", "tmpfs", "shm", "/dev/shm")
    case = all_cases()[name]
    if not case.is_on_disk:
        # In memory, no case waits for the fsyncs of another.
        shell("mount", "-t", "tmpfs", "-o", "mode=755", "case", folder)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    rig = Rig(program, folder, is_control)
    try:
        is_shown, seen = case.story(rig)
        verdict.write_text(json.dumps([bool(is_shown), seen]))
    finally:
        show_logs(rig)
        rig.close()


if __name__ == "__main__":
    try:
        play(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]), Path(sys.argv[4]), "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
    # Threads may still wait for answers that never come.
    sys.stdout.flush()
    os._exit(0)
