"""Counts the bytes on the wire of a live and a thrifty tablet, side by side in one space on three node processes.

Usage: pace.py CHANGES_PER_SECOND OBJECTS SKEW [SECONDS]

The object of rank n is edited in proportion to n to the power -SKEW. The tablets select one object in twelve.
It needs `instep` on PATH, and the Python package.
"""

import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from datetime import timedelta

import instep

WAIT = timedelta(minutes=5)
ADMIN = ["--cluster=cluster/cluster.toml", "--admin=cluster/admin.key"]
BATCHES_PER_SECOND = 5


def join(name: str, types: list[str] | None, pace: instep.Pace) -> tuple[instep.Device, instep.Space]:
    device_id = instep.init_device(name, "cluster/cluster.toml")
    grant = ["instep", "space", "grant", "north", device_id, "--role=writer", *ADMIN]
    subprocess.run(grant, check=True, capture_output=True)
    device = instep.Device(name)
    device.set_pace(pace)
    return device, device.join(device.space_id("north"), types)


def wire_bytes(space: instep.Space) -> int:
    status = space.status()
    return status.bytes_received + status.bytes_sent


def measure(rate: int, objects: int, skew: float, seconds: int) -> None:
    subprocess.run(["instep", "space", "create", "north", *ADMIN], check=True, capture_output=True)
    joined = [
        join("office", None, instep.Pace.LIVE),
        join("live", ["order"], instep.Pace.LIVE),
        join("thrifty", ["order"], instep.Pace.THRIFTY),
    ]
    office, *tablets = [space for _, space in joined]
    types = ("order" if rank % 12 == 5 else "log" for rank in range(objects))
    ids = [it.id for it in office.batch([instep.Write.CREATE(name, instep.patch({})) for name in types])]
    for space in (office, *tablets):
        space.sync(WAIT)
    weights = list(itertools.accumulate(rank**-skew for rank in range(1, objects + 1)))
    before, began = [wire_bytes(tablet) for tablet in tablets], time.monotonic()
    for step in range(seconds * BATCHES_PER_SECOND):
        time.sleep(max(0, began + step / BATCHES_PER_SECOND - time.monotonic()))
        edited = random.choices(ids, cum_weights=weights, k=rate // BATCHES_PER_SECOND)
        office.batch([instep.Write.CHANGE(it, instep.patch({"reading": random.random()})) for it in edited])
    office.sync(WAIT)
    ended = time.monotonic()
    while any(tablet.status().digest != office.status().digest for tablet in tablets):
        assert time.monotonic() < ended + 60, "the digests do not agree"
        time.sleep(0.1)
    live, thrifty = (wire_bytes(tablet) - start for tablet, start in zip(tablets, before, strict=True))
    print(f"{rate * seconds} changes in {ended - began:.0f} s: live {live:,} bytes, thrifty {thrifty:,}", end="")
    print(f" ({thrifty / live:.0%}); the digests agreed {time.monotonic() - ended:.0f} s later")
    for device, _ in joined:
        device.shutdown()


def main() -> None:
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    rate, objects, skew, seconds = [*sys.argv[1:], "120"][:4]
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        up = ["instep", "cluster", "up", "cluster"]
        with subprocess.Popen(up, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as nodes:
            try:
                assert nodes.stdout
                assert any(line.startswith("ready") for line in nodes.stdout)
                measure(int(rate), int(objects), float(skew), int(seconds))
            finally:
                nodes.terminate()


main()
