"""Deleting a space and erasing objects, while their owners are killed, rewound and wiped."""

import json
import shutil
from contextlib import suppress
from pathlib import Path

from cluster import NEW_COPY, Node
from moves import Moves
from rig import wait_for

OBJECTS = 60
# A record holds up to 16 KiB, and a larger payload is a file.
SIZES = [200, 15_000, 15_000, 40_000]


def _files_in(folder: Path, markers: list[bytes]) -> list[str]:
    found = []
    for path in filter(Path.is_file, folder.rglob("*")):
        with suppress(FileNotFoundError):
            data = path.read_bytes()
            found += [str(path)] * any(marker in data for marker in markers)
    return found


def _files_with(node: Node, markers: list[bytes]) -> list[str]:
    with node.frozen():
        return _files_in(node.data, markers)


class Deleting(Moves):
    def _fill(self, folder: Path, where: tuple[object, ...], *options: str) -> list[bytes]:
        """Saves objects that no compression changes, and returns a marker from one of each size."""
        folder.mkdir()
        bodies = [self.random.randbytes(SIZES[number % len(SIZES)]) for number in range(OBJECTS)]
        for number, body in enumerate(bodies):
            (folder / str(number)).write_bytes(body)
        self.rig.must("import", folder, "--type", "photo", *options, *where)
        self.rig.must("sync", *where)
        return [body[100:132] for body in bodies[: len(SIZES)]]

    def _create(self, name: str) -> tuple[str, tuple[object, ...]]:
        """A space, and the options for its one tablet, whose folder has its name."""
        space, tablet = self.cluster.space("create", name), self.rig.folder / name
        where = ("--device", tablet, "--space", space)
        self.cluster.space(
            "grant", name, self.rig.must("device", "init", tablet, "--cluster", self.cluster.file), "--role", "writer"
        )
        self.rig.must("select", "--all", *where)
        return space, where

    def _copy_an_owner(self, space: str, marker: bytes) -> list[Node]:
        """The owners, that one first."""
        wait_for("three owners", lambda: len(self.cluster.owners(space)) == 3)
        rewound, *others = self.random.sample(self.cluster.owners(space), 3)
        wait_for("the third copy", lambda: bool(_files_with(rewound, [marker])))
        rewound.back_up(NEW_COPY)
        return [rewound, *others]

    def _harass(self, rewound: Node, *others: Node) -> None:
        for _ in range(6):
            self._linger(0.6)
            node = self.random.choice([rewound, *others])
            node.stop()
            node.start()
        self.cluster.wait_until_whole()
        if self.random.random() < 0.5:
            rewound.wipe()
        else:
            rewound.put_back(NEW_COPY)
        rewound.start()
        self.cluster.wait_until_whole()

    def delete_space(self) -> None:
        """Its records share files with the other spaces', so the audit shows whether compaction has kept those."""
        name = f"doomed-{len(self.rig.entries)}"
        space, where = self._create(name)
        files = self.rig.folder / f"{name}.files"
        markers, write = self._fill(files, where), ("put", "--type", "order", files / "0", "--as=bytes", *where)
        with self._devices_offline():
            self.rig.must(*write)
        owners = self._copy_an_owner(space, markers[0])

        self.cluster.space("delete", name, "--yes")
        self._harass(*owners)

        sync = self.rig.command("sync", *where)
        for node in self.cluster.nodes:
            self._wait_until_freed(node, markers)
        self.rig.note(
            "operator",
            "deleted",
            sync=sync.returncode,
            write=self.rig.command(*write).returncode,
            tablet=json.loads(self.rig.must("status", "--json", *where)),
            listed=next(
                it for it in json.loads(self.cluster.space("list", "--deleted", "--json")) if it["id"] == space
            ),
            files=[path for node in self.cluster.nodes for path in _files_with(node, markers)],
        )

    def erase_objects(self) -> None:
        """Half of a space. A backup has it, and so has an old copy of the tablet, with an unsaved edit."""
        name = f"erased-{len(self.rig.entries)}"
        space, where = self._create(name)
        tablet, old, backup = (self.rig.folder / f"{name}{suffix}" for suffix in ("", ".old", ".backup"))
        markers = self._fill(self.rig.folder / f"{name}.files", where)
        objects = [it["id"] for it in json.loads(self.rig.must("ls", "--json", *where))["objects"]]
        kept = self.rig.folder / f"{name}.kept"
        self._fill(kept, where, "--always-new")
        back_up = ("cluster", "backup", self.cluster.folder, backup, "--undo-days", 0)
        self.rig.must(*back_up)
        with self._devices_offline():
            self.rig.must("put", self.rig.folder / f"{name}.files" / "3", "--as=bytes", "--object", objects[0], *where)
        shutil.copytree(tablet, old)
        owners = self._copy_an_owner(space, markers[0])

        self.cluster.space("erase", name, *objects, "--yes")
        self.rig.must("sync", *where)
        self._harass(*owners)
        self.rig.must("sync", "--device", old)
        self.rig.must(*back_up)
        for node in self.cluster.nodes:
            self._wait_until_freed(node, markers)
        files = [path for folder in (tablet, old, backup) for path in _files_in(folder, markers)]
        # So that all which it shows has come from the nodes since.
        for choice in ("order", "--all"):
            self.rig.must("select", choice, *where)
        self.rig.must("sync", *where)
        listed = json.loads(self.rig.must("ls", "--json", *where))["objects"]
        read = {self.rig.command("get", it["id"], *where).stdout for it in listed if it["id"] not in objects}
        self.rig.note(
            "operator",
            "erased",
            objects=sorted(objects),
            shown=sorted(it["id"] for it in listed if it.get("erased")),
            get=self.rig.command("get", objects[0], "--device", old).returncode,
            lost=len({path.read_bytes() for path in kept.iterdir()} - read),
            files=files + [path for node in self.cluster.nodes for path in _files_with(node, markers)],
        )

    def _wait_until_freed(self, node: Node, markers: list[bytes]) -> None:
        def is_freed() -> bool:
            self._linger(1)
            return not _files_with(node, markers)

        wait_for(f"{node.name} to free a deleted space", is_freed)
