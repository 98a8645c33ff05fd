"""Deleting a space, while its owners are killed, rewound and wiped."""

import json
from contextlib import suppress
from pathlib import Path

from cluster import NEW_COPY, Node
from moves import Moves
from rig import wait_for

OBJECTS = 60
# A record holds up to 16 KiB, and a larger payload is a file.
SIZES = [200, 15_000, 15_000, 40_000]


def _files_with(node: Node, markers: list[bytes]) -> list[str]:
    found = []
    with node.frozen():
        for path in filter(Path.is_file, node.data.rglob("*")):
            with suppress(FileNotFoundError):
                data = path.read_bytes()
                found += [str(path)] * any(marker in data for marker in markers)
    return found


class Deleting(Moves):
    def _fill(self, folder: Path, where: tuple[object, ...]) -> list[bytes]:
        """Saves objects that no compression changes, and returns a marker from one of each size."""
        folder.mkdir()
        bodies = [self.random.randbytes(SIZES[number % len(SIZES)]) for number in range(OBJECTS)]
        for number, body in enumerate(bodies):
            (folder / str(number)).write_bytes(body)
        self.rig.must("import", folder, "--type", "photo", *where)
        self.rig.must("sync", *where)
        return [body[100:132] for body in bodies[: len(SIZES)]]

    def delete_space(self) -> None:
        """Its records share files with the other spaces', so the audit shows whether compaction has kept those."""
        name = f"doomed-{len(self.rig.entries)}"
        space, tablet = self.cluster.space("create", name), self.rig.folder / name
        where = ("--device", tablet, "--space", space)
        self.cluster.space(
            "grant", name, self.rig.must("device", "init", tablet, "--cluster", self.cluster.file), "--role", "writer"
        )
        self.rig.must("select", "--all", *where)
        files = self.rig.folder / f"{name}.files"
        markers, write = self._fill(files, where), ("put", "--type", "order", files / "0", *where)
        with self._devices_offline():
            self.rig.must(*write)
        wait_for("three owners", lambda: len(self.cluster.owners(space)) == 3)
        rewound, *others = self.random.sample(self.cluster.owners(space), 3)
        wait_for("the third copy", lambda: bool(_files_with(rewound, markers[:1])))
        rewound.back_up(NEW_COPY)

        self.cluster.space("delete", name, "--yes")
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

    def _wait_until_freed(self, node: Node, markers: list[bytes]) -> None:
        def is_freed() -> bool:
            self._linger(1)
            return not _files_with(node, markers)

        wait_for(f"{node.name} to free a deleted space", is_freed)
