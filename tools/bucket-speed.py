#!/usr/bin/env python3
"""Times a large backup into a bucket against a plain copy of the same files, with its memory, and with no local disk.

    unshare --net --pid --mount-proc --kill-child tools/bucket-speed.py INSTEP [PHOTOS] [VIDEOS] [ORDERS] [DELAY_MS] [MBIT_S]

It needs root, and `weed` and `rclone` on PATH. All data is in memory. With a delay, each request goes through a relay,
which can also cap the rate.
"""

import asyncio
import importlib
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "checks/bugs"))
bucket_server, rigs, backups = map(importlib.import_module, ("bucket", "rig", "cases.backups"))
RELAY_PORT = 8500


async def relay(delay_s: float, mbit_s: int) -> None:
    """Holds back each answer. All connections share the rate, each way."""
    free_at = {True: 0.0, False: 0.0}

    async def pipe(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay_s: float) -> None:
        while data := await source.read(1 << 16 if mbit_s else 1 << 20):
            if mbit_s:
                is_answer, now = delay_s > 0, time.monotonic()
                free_at[is_answer] = max(free_at[is_answer], now - 0.05) + len(data) / (mbit_s * 125_000)
                await asyncio.sleep(free_at[is_answer] - now)
            if delay_s and re.match(rb"HTTP/1.1 [2-5]", data):
                await asyncio.sleep(delay_s)
            sink.write(data)
            await sink.drain()
        sink.close()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", bucket_server.S3_PORT, limit=1 << 20)
        await asyncio.gather(pipe(reader, requests, 0), pipe(answers, writer, delay_s), return_exceptions=True)

    await (await asyncio.start_server(serve, "127.0.0.1", RELAY_PORT, limit=1 << 20, backlog=512)).serve_forever()


def measure(name: str, *words: object) -> None:
    began = time.monotonic()
    process = subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    # The system's own figure for the peak includes this script's memory, from before the program began.
    peak_kib = 0
    while not (ended := os.wait4(process.pid, os.WNOHANG))[0]:
        time.sleep(0.02)
        peaks = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        peak_kib = int(peaks[0]) if peaks else peak_kib
    _, status, used = ended
    assert status == 0, name
    took, cpu = time.monotonic() - began, used.ru_utime + used.ru_stime
    print(f"{name}: {took:.1f} s, {cpu:.1f} s of CPU, {peak_kib >> 10} MiB at most", flush=True)


def main() -> None:
    given = [int(word) for word in sys.argv[2:]]
    photos, videos, orders, delay_ms, mbit_s = given + [1200, 1, 100_000, 0, 0][len(given) :]
    subprocess.run("ip link set lo up && mount -t tmpfs own /dev/shm && mkdir /dev/shm/rig", shell=True, check=True)
    rig = rigs.Rig(Path(sys.argv[1]).resolve(), Path("/dev/shm/rig"), False)
    bucket_server.Bucket(rig)
    threading.Thread(target=asyncio.run, args=(relay(delay_ms / 1000, mbit_s),), daemon=True).start()
    os.environ.update(bucket_server.KEYS | bucket_server.endpoint(RELAY_PORT if delay_ms else bucket_server.S3_PORT))
    os.environ.pop("AWS_CA_BUNDLE", None)
    rig.start()
    tablet = rig.device("tablet")
    tablet.fill("order", orders, 200)
    tablet.fill("photo", photos, 300_000)
    for _ in range(videos):
        tablet.create("video", os.urandom(128 << 20))
    tablet.flush(600)
    assert rig.is_healthy(120)
    tablet.wipe()
    folder = rig.folder / "backup"
    measure("to a folder", rig.program, "cluster", "backup", rig.cluster, folder)
    (folder / "reserve").unlink()
    print(sum(path.stat().st_size for path in folder.rglob("*")) >> 20, "MiB")
    keys = [
        f"--s3-{name}={value}"
        for name, value in zip(("access-key-id", "secret-access-key"), bucket_server.KEYS.values())
    ]
    settings = ["--config=", "--s3-provider=Other", f"--s3-endpoint={os.environ['AWS_ENDPOINT_URL']}", *keys]
    settings += ["--transfers=64", "--s3-no-check-bucket", "--s3-no-head", "--no-check-dest", "--s3-upload-cutoff=8M"]
    # It cannot write to the local disk.
    without_disk = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        'mount -o remount,ro,bind /dev/shm && TMPDIR=/none exec "$@"',
        "sh",
    ]
    for turn in range(3):
        url = f"s3://backups/turn{turn}"
        measure("plain copy", "rclone", "copy", *settings, folder, f":s3:backups/copy{turn}")
        measure("to the bucket", *without_disk, rig.program, "cluster", "backup", rig.cluster, url)
    measure("verify", rig.program, "verify", url)
    backups._rebuild(rig)
    measure("restore", rig.program, "cluster", "restore", rig.cluster, url, "--yes")
    rig.close()


if __name__ == "__main__":
    main()
