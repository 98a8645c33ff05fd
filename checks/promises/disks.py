"""Disks that can be made to fill up or to hang, with no effect outside this run."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

# Set once this program runs in its own mount namespace, with which all its mounts go.
INSIDE = "PROMISES_OWN_MOUNTS"
UNSHARE = ["unshare", "--map-root-user", "--mount"]
ROOMY_BYTES = 4 << 30


def _succeeds(*words: str) -> bool:
    return shutil.which(words[0]) is not None and subprocess.run(words, capture_output=True).returncode == 0


def enter_own_mounts() -> bool:
    """Starts this program again in a mount namespace, unless it is in one. False if the system allows none."""
    if INSIDE not in os.environ and _succeeds(*UNSHARE, "mount", "-t", "tmpfs", "trial", str(Path(__file__).parent)):
        os.execvpe(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    return INSIDE in os.environ


def build_hang_library(folder: Path) -> Path | None:
    """None without a C compiler."""
    if not shutil.which("cc"):
        return None
    library = folder / "hang.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hang.c")], check=True)
    return library


class SmallDisk:
    """A tmpfs, whose size can change under a running process."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOMY_BYTES}", "disk", path], check=True)

    def leave_free(self, free_bytes: int) -> None:
        """Its process has to be frozen meanwhile."""
        self._resize(shutil.disk_usage(self.path).used + free_bytes)

    def give_room(self) -> None:
        self._resize(ROOMY_BYTES)

    def _resize(self, size: int) -> None:
        # The options that the kernel lists for the mount are not valid inside a user namespace.
        subprocess.run(["mount", "--options-mode=ignore", "-o", f"remount,size={size}", self.path], check=True)

    def unmount(self, keep_in: Path | None) -> None:
        if keep_in:
            shutil.copytree(self.path, keep_in, dirs_exist_ok=True)
        subprocess.run(["umount", self.path], check=True)
