"""A file system of a node's own, in an image file, which can lose power, fill up or hang."""

import fcntl
import os
import shutil
import struct
import subprocess

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    def __init__(self, folder, image):
        """Moves what is in the folder onto a new disk, and mounts that in its place."""
        self.folder, self.image, self.hung = folder, image, False
        with image.open("wb") as file:
            file.truncate(768 << 20)
        subprocess.run(
            [
                "mkfs.ext4",
                "-q",
                "-m",
                "0",
                "-J",
                "size=4",
                "-E",
                "lazy_itable_init=1",
                "-N",
                "4096",
                "-d",
                folder,
                image,
            ],
            check=True,
        )
        shutil.rmtree(folder)
        folder.mkdir()
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def unmount(self):
        subprocess.run(["umount", self.folder], check=True)

    def cut_power(self):
        """Whatever was not synced is lost."""
        assert self.folder.is_mount(), "this would stop another file system"
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(descriptor)

    def restore_power(self):
        self.unmount()
        self.mount()

    def hang(self, hung):
        """Every write waits while it is hung."""
        assert self.folder.is_mount(), "this would stop another file system"
        if hung != self.hung:
            subprocess.run(
                ["fsfreeze", "--freeze" if hung else "--unfreeze", self.folder], check=True
            )
            self.hung = hung

    def fill(self):
        with (self.folder / "filler").open("wb") as filler:
            size, step = 0, 256 << 20
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2

    def make_room(self):
        (self.folder / "filler").unlink(missing_ok=True)
