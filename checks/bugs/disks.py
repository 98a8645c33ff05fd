"""Disks that are small, slow or partly unreadable. Each case has mounts of its own."""

import contextlib
import ctypes
import errno
import fcntl
import multiprocessing
import os
import shutil
import struct
import subprocess
import time
from enum import IntEnum
from pathlib import Path

from waits import need, now, shell, until

PAGE = 4096
FIBMAP = 1


class Disk:
    """A tmpfs."""

    def __init__(self, path: Path, mib: int) -> None:
        self.path, self.mib = path, mib
        self.image = path.with_suffix(".img")
        path.mkdir()
        self._make()

    def _make(self) -> None:
        shell("mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "disk", self.path)

    def free(self) -> int:
        return shutil.disk_usage(self.path).free

    def fill(self, leave: int = 0) -> None:
        """Another program's file takes all the room but so many bytes."""
        with (self.path / "filler").open("ab") as file:
            for step in (1 << 20, PAGE):
                with contextlib.suppress(OSError):
                    while self.free() >= leave + step:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

    def unfill(self) -> None:
        (self.path / "filler").unlink()

    def unmount(self) -> None:
        until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, "it unmounts", 20)

    def remove(self) -> None:
        self.unmount()

    def _make_image(self, *mkfs: object) -> None:
        shell("truncate", "-s", f"{self.mib}M", self.image)
        shell(*mkfs, self.image)


class Ext4(Disk):
    def _make(self) -> None:
        self._make_image("mkfs.ext4", "-q", "-m0", f"-b{PAGE}", "-i8192")
        shell("mount", "-o", "loop", self.image, self.path)

    def cut_power(self) -> None:
        """Loses all that is only in the system's cache. Kill its processes first."""
        written = self.image.with_suffix(".cut")
        shell("cp", self.image, written)
        self.unmount()
        written.replace(self.image)
        shell("mount", "-o", "loop", self.image, self.path)


class Btrfs(Disk):
    def _make(self) -> None:
        self._make_image("mkfs.btrfs")
        shell("mount", "-o", "loop", self.image, self.path)
        shell("btrfs", "quota", "enable", self.path)

    def folder_with_quota(self, name: str, mib: int) -> Path:
        """As with a user's quota, writes past it fail, and the free room that the system reports does not show it."""
        shell("btrfs", "subvolume", "create", self.path / name)
        shell("btrfs", "qgroup", "limit", f"{mib}M", self.path / name)
        return self.path / name


class Exfat(Disk):
    def _make(self) -> None:
        self._make_image("mkfs.exfat")
        loop = shell("losetup", "--find", "--show", self.image)
        try:
            shell("mount.exfat-fuse", loop, self.path)
        finally:
            # The kernel puts this off until the disk is unmounted.
            shell("losetup", "--detach", loop)

    def forget_inodes(self) -> None:
        """As the kernel does when memory is short."""
        shell("mount", "-i", "-o", "remount", self.path)


class Ntfs(Disk):
    """With the names that Windows takes."""

    def _make(self) -> None:
        self._make_image("mkntfs", "-qFf")
        shell("lowntfs-3g", "-o", "ignore_case,windows_names", self.image, self.path)


class Fuse(IntEnum):
    FORGET = 2
    GETATTR = 3
    SETATTR = 4
    OPEN = 14
    READ = 15
    WRITE = 16
    STATFS = 17
    RELEASE = 18
    FSYNC = 20
    FLUSH = 25
    INIT = 26
    INTERRUPT = 36
    BATCH_FORGET = 42


class FaultyDisk(Disk):
    """An ext4 on a loop device, whose one file a child process serves through FUSE."""

    OPERATION_BYTES = 32 << 10

    def _make(self) -> None:
        self._make_image("mkfs.ext4", "-q", "-m0", f"-b{PAGE}", "-E", "nodiscard,assume_storage_prezeroed=1")
        # For the two rates, 0 is no limit. An operation is a flush, a read, or adjacent writes.
        self.written_bytes_per_s = multiprocessing.RawValue(ctypes.c_long)
        self.operations_per_s = multiprocessing.RawValue(ctypes.c_long)
        self._bad_page = multiprocessing.RawValue(ctypes.c_long, -1)
        self._free_at, self._run_end, self._run_bytes = 0.0, -1, 0
        self._file = self.path.with_suffix(".fuse")
        self._file.touch()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
        need(ctypes.CDLL(None).mount(b"faulty", bytes(self._file), b"fuse", 0, options) == 0, "FUSE mounts")
        multiprocessing.get_context("fork").Process(target=self._serve, args=[fuse], daemon=True).start()
        os.close(fuse)
        self._mount()

    def _mount(self) -> None:
        shell("mount", "-t", "ext4", "-o", "loop", self._file, self.path)

    def spoil(self, path: Path, offset: int) -> None:
        """Reads of this byte's page fail until it is written. As after a reboot, nothing is left in the cache."""
        with path.open("rb") as file:
            os.fsync(file.fileno())
            (page,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // PAGE)))
        need(page, f"{path.name} has a page at {offset}")
        self.unmount()
        self._bad_page.value = page * PAGE
        self._mount()

    def heal(self) -> None:
        self.written_bytes_per_s.value = self.operations_per_s.value = 0

    def remove(self) -> None:
        self.heal()
        self.unmount()
        shell("umount", "--lazy", self._file)

    def _serve(self, fuse: int) -> None:
        image = os.open(self.image, os.O_RDWR)
        while True:
            try:
                request = os.read(fuse, (1 << 20) + 2 * PAGE)
            except FileNotFoundError:
                continue
            except OSError:
                return
            _, code, unique = struct.unpack_from("<IIQ", request)
            if code not in (Fuse.FORGET, Fuse.INTERRUPT, Fuse.BATCH_FORGET):
                error, reply = self._answer(code, memoryview(request)[40:], image)
                with contextlib.suppress(OSError):
                    os.write(fuse, struct.pack("<IiQ", 16 + len(reply), -error, unique) + reply)

    def _answer(self, code: int, body: memoryview, image: int) -> tuple[int, bytes]:
        """The error number and the reply, laid out as in the kernel's fuse.h."""
        match code:
            case Fuse.INIT:
                return 0, struct.pack("<IIIIHHIIHH32x", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0)
            case Fuse.GETATTR | Fuse.SETATTR:
                size = self.mib << 20
                return 0, struct.pack("<Q8xQQQ36xII12xI4x", 3600, 1, size, size // 512, 0o100600, 1, PAGE)
            case Fuse.STATFS:
                return 0, struct.pack("<40x3I28x", PAGE, 255, PAGE)
            case Fuse.OPEN:
                return 0, struct.pack("<QII", 1, 1, 0)
            case Fuse.READ:
                offset, size = struct.unpack_from("<8xQI", body)
                self._spend(self._operations(size), self.operations_per_s.value)
                if offset <= self._bad_page.value < offset + size:
                    return errno.EIO, b""
                return 0, os.pread(image, size, offset)
            case Fuse.WRITE:
                offset, size = struct.unpack_from("<8xQI", body)
                before = self._run_bytes if offset == self._run_end else 0
                self._run_end, self._run_bytes = offset + size, before + size
                self._spend(self._operations(before + size) - self._operations(before), self.operations_per_s.value)
                self._spend(size, self.written_bytes_per_s.value)
                if offset <= self._bad_page.value < offset + size:
                    self._bad_page.value = -1
                return 0, struct.pack("<II", os.pwrite(image, body[40 : 40 + size], offset), 0)
            case Fuse.FSYNC:
                self._spend(1, self.operations_per_s.value)
                return 0, b""
        return 0 if code in (Fuse.RELEASE, Fuse.FLUSH) else errno.ENOSYS, b""

    def _operations(self, size: int) -> int:
        return -(-size // self.OPERATION_BYTES)

    def _spend(self, amount: int, per_s: int) -> None:
        if per_s:
            self._free_at = max(self._free_at, now() - 0.01) + amount / per_s
            time.sleep(max(0, self._free_at - now()))


def overwrite(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def files_with(folder: Path, secret: bytes) -> list[str]:
    found = []
    for file in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if file.is_file() and secret in file.read_bytes():
                found.append(str(file.relative_to(folder)))
    return found
