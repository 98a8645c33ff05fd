"""Disks whose fsyncs stop returning, through the preloaded `hang.c`."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from processes import Process
from waits import shell


def _flag(process: Process) -> Path:
    return process.log_file.with_suffix(".hung")


def environment(process: Process) -> dict[str, str]:
    library = process.log_file.with_name("hang.so")
    if not library.exists():
        shell("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hang.c"))
    return {"LD_PRELOAD": str(library), "HANG_WHILE": str(_flag(process))}


@contextlib.contextmanager
def hung(process: Process) -> Iterator[None]:
    """No fsync that it begins in the block returns before the end."""
    _flag(process).touch()
    yield
    _flag(process).unlink()
