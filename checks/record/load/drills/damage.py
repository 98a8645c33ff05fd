"""Harm to the files of a process."""

from collections import defaultdict
from pathlib import Path

from disks import PAGE, overwrite
from load.drills.stage import Stage
from processes import Node, Process

# More than parity mends, also where that lies across two stripes.
SCAR_BYTES = 20 * PAGE


def _note(stage: Stage, process: Process, path: Path, how: str, offset: int) -> None:
    stage.note("harm", who=process.name, file=str(path.relative_to(process.data)), how=how, at=offset)


def _any_offset(stage: Stage, data: bytes) -> int:
    return stage.dice.randrange(max(1, len(data.rstrip(b"\0"))))


def flip_bytes(stage: Stage, process: Process, pattern: str) -> None:
    """One in each of up to three files."""
    files = sorted(path for path in process.data.glob(pattern) if path.is_file() and path.stat().st_size)
    for path in stage.dice.sample(files, min(3, len(files))):
        data = path.read_bytes()
        offset = _any_offset(stage, data)
        overwrite(path, offset, bytes([data[offset] ^ 0xFF]))
        _note(stage, process, path, "flip", offset)


def flip_marker(stage: Stage, process: Process, marker: bytes) -> bool:
    """One bit in each copy of the marker. Gives whether there was any."""
    files = [path for path in process.data.rglob("*") if path.is_file() and marker in path.read_bytes()]
    for path in files:
        data = path.read_bytes()
        path.write_bytes(data.replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))
        _note(stage, process, path, "flip", data.index(marker))
    return bool(files)


def ravage(stage: Stage, node: Node) -> None:
    """Overwrites a long run of, cuts short or removes a large file in each of two folders."""
    folders, dice = defaultdict(list), stage.dice
    for path in sorted(node.data.rglob("*")):
        if path.is_file() and path.stat().st_size > PAGE:
            parts = path.relative_to(node.data).parts
            folders[parts[: 2 if parts[0] == "store" else 1]].append(path)
    for paths in dice.sample(list(folders.values()), 2):
        path, how = dice.choice(paths), dice.choice(["overwrite", "overwrite", "cut", "remove"])
        data = path.read_bytes()
        start = _any_offset(stage, data)
        if how == "remove":
            path.unlink()
        elif how == "cut":
            path.write_bytes(data[:start])
        else:
            overwrite(path, start, dice.randbytes(min(len(data) - start, dice.choice([PAGE, 100_000]))))
        _note(stage, node, path, how, start)


def place_for_scar(stage: Stage, node: Node) -> tuple[Path, int]:
    """Somewhere in the older half of its log's fullest file."""
    logs = {path: path.read_bytes() for path in node.data.glob("store/log/*")}
    filled = {path: len(data.replace(bytes(PAGE), b"")) for path, data in logs.items()}
    path = max(filled, key=filled.__getitem__)
    gap = len(logs[path]) - len(logs[path].lstrip(b"\0"))
    return path, gap + stage.dice.randrange(max(1, filled[path] // 2 - SCAR_BYTES))


def scar(stage: Stage, node: Node, place: tuple[Path, int] | None = None) -> None:
    path, offset = place or place_for_scar(stage, node)
    overwrite(path, offset, stage.dice.randbytes(SCAR_BYTES))
    _note(stage, node, path, "scar", offset)
