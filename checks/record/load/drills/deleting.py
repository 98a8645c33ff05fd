"""A space is deleted and objects are erased, while their owners are killed, rewound and wiped.

Each drill has a space of its own, whose one tablet is used through the command line. Only the outcome is recorded.
"""

import json
import shutil
import subprocess
from pathlib import Path

from disks import files_with
from load.drills import folders
from load.drills.cluster import frozen
from load.drills.folders import Copy
from load.drills.hand import run_as
from load.drills.patience import wait_for
from load.drills.stage import Stage
from processes import Node
from waits import need

OBJECTS = 60
# A record holds up to 16 KiB, and a larger payload is a file.
SIZES = [200, 15_000, 15_000, 40_000]


def _files_in(folder: Path, markers: list[bytes]) -> list[str]:
    return [f"{folder.name}/{name}" for marker in markers for name in files_with(folder, marker)]


def _files_of(node: Node, markers: list[bytes]) -> list[str]:
    with frozen(node):
        return _files_in(node.data, markers)


class _Site:
    def __init__(self, stage: Stage) -> None:
        self._stage, name = stage, stage.guest_name()
        self.space = stage.cluster.in_space("create", name)
        self.tablet = stage.rig.enrol(name, [self.space])
        self.must("select", "--all")

    def attempt(self, *words: object) -> subprocess.CompletedProcess[bytes]:
        return run_as(self.tablet, *words, "--device", self.tablet.data, "--space", self.space)

    def must(self, *words: object) -> bytes:
        done = self.attempt(*words)
        need(done.returncode == 0, f"{words[0]} succeeds: {done.stderr!r}")
        return done.stdout

    def path(self, suffix: str) -> Path:
        return self.tablet.data.with_suffix(suffix)

    def fill(self, folder: Path, *options: str) -> list[bytes]:
        """Saves objects that no compression changes, and gives a marker from one of each size."""
        folder.mkdir()
        bodies = [self._stage.dice.randbytes(SIZES[number % len(SIZES)]) for number in range(OBJECTS)]
        for number, body in enumerate(bodies):
            (folder / str(number)).write_bytes(body)
        self.must("import", folder, "--type", "photo", *options)
        self.must("sync")
        return [body[100:132] for body in bodies[: len(SIZES)]]

    def copy_an_owner(self, marker: bytes) -> list[Node]:
        """Gives the owners, with that one first."""
        owners = self._stage.dice.sample(self._stage.rig.owners(self.space), 3)
        wait_for("the third copy is there", lambda: _files_of(owners[0], [marker]))
        folders.take(owners[0], Copy.NEW)
        return owners


def _harass(stage: Stage, owners: list[Node]) -> None:
    for _ in range(6):
        stage.linger(0.6)
        stage.cluster.bounce(stage.dice.choice(owners))
    stage.cluster.await_ready()
    if stage.dice.random() < 0.5:
        owners[0].wipe()
    else:
        folders.put_back(owners[0], Copy.NEW)
    owners[0].start()
    stage.cluster.await_ready()


def _left_on_nodes(stage: Stage, markers: list[bytes]) -> list[str]:
    """Waits until each has been seen without them, and then looks once more."""
    waiting = list(stage.nodes)

    def are_freed() -> bool:
        stage.linger(1)
        waiting[:] = [node for node in waiting if _files_of(node, markers)]
        return not waiting

    wait_for("the nodes free what was deleted", are_freed)
    return [name for node in stage.nodes for name in _files_of(node, markers)]


def delete_space(stage: Stage) -> None:
    """Its records share files with the other spaces', so the end shows whether compaction has kept those."""
    site = _Site(stage)
    markers = site.fill(site.path(".files"))
    write = ("put", "--type", "order", site.path(".files") / "0", "--as=bytes")
    with stage.offline(site.tablet):
        site.must(*write)
    owners = site.copy_an_owner(markers[0])

    stage.cluster.in_space("delete", site.tablet.name, "--yes")
    _harass(stage, owners)

    codes = {"sync": site.attempt("sync").returncode, "write": site.attempt(*write).returncode}
    files, status = _left_on_nodes(stage, markers), json.loads(site.must("status", "--json"))
    (listed,) = (
        it for it in json.loads(stage.cluster.in_space("list", "--deleted", "--json")) if it["id"] == site.space
    )
    stage.note("deleted space", codes=codes, tablet=status, objects=listed["objects"], files=files)


def erase_objects(stage: Stage) -> None:
    """Half of a space. A backup has it, and so has an old copy of the tablet, with an unsaved edit."""
    site, cluster = _Site(stage), stage.cluster
    old, backup, kept = (site.path(suffix) for suffix in (".old", ".backup", ".kept"))
    markers = site.fill(site.path(".files"))
    erased = sorted(it["id"] for it in json.loads(site.must("ls", "--json"))["objects"])
    site.fill(kept, "--always-new")
    cluster.operate("backup", backup, "--undo-days", 0)
    with stage.offline(site.tablet):
        site.must("put", site.path(".files") / "3", "--as=bytes", "--object", erased[0])
    shutil.copytree(site.tablet.data, old)
    owners = site.copy_an_owner(markers[0])

    cluster.in_space("erase", site.tablet.name, *erased, "--yes")
    site.must("sync")
    _harass(stage, owners)
    cluster.must("sync", "--device", old)
    cluster.operate("backup", backup, "--undo-days", 0)

    files = _left_on_nodes(stage, markers)
    files += [name for folder in (site.tablet.data, old, backup) for name in _files_in(folder, markers)]
    # So that all which it shows has come from the nodes since.
    for choice in ("order", "--all"):
        site.must("select", choice)
    site.must("sync")
    listed = json.loads(site.must("ls", "--json"))["objects"]
    read = {site.attempt("get", it["id"]).stdout for it in listed if it["id"] not in erased}
    stage.note(
        "erased objects",
        named=erased,
        shown=sorted(it["id"] for it in listed if it.get("erased")),
        get=cluster.attempt("get", erased[0], "--device", old).code,
        lost=len({path.read_bytes() for path in kept.iterdir()} - read),
        files=files,
    )
