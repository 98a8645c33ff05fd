"""A node's work grows with the number of its large payloads."""

import os
from pathlib import Path

from catalogue import Seen, case
from rig import Rig
from waits import need, until


@case(15)
def a_start_opens_every_photo(rig: Rig) -> Seen:
    """lizardfs/lizardfs 645."""
    node, camera, trace = rig.start()[0], rig.device("camera"), rig.folder / "trace"
    camera.fill("photo", 10 if rig.is_control else 1000, 16_500)
    camera.flush()
    need(rig.is_healthy(60), "all three have the photos")
    node.stop()
    node.prefix = ["strace", "-fqq", "--seccomp-bpf", "-etrace=openat", "-o", trace]
    node.start()
    need(rig.is_healthy(60), "it is back")
    until(node.is_ready, "it is ready")
    opens = trace.read_text().count("/payloads/")
    os.kill(int(Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()[0]), 9)
    return opens >= 1000, f"it has opened {opens} files of payloads by the time that the cluster is healthy"
