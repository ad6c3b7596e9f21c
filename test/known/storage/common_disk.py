"""A disk with bad sectors: ext4 on a loop device, on one file that a small FUSE server keeps in memory. As on a
real disk, a read of a bad sector fails with EIO, and writing the sector makes it good again.
"""

import atexit
import ctypes
import errno
import fcntl
import glob
import mmap
import os
import struct
import tempfile
import time

from common import MB
from lib import Cluster, SCRATCH, sh, unsure


class Disk:
    def __init__(s, folder, size_mb=600):
        s.size = size_mb * MB
        s.data, s.bad = mmap.mmap(-1, s.size), mmap.mmap(-1, s.size // 4096 + 1)  # the last byte: writes fail
        s.folder, s.file = folder, tempfile.mktemp(dir=SCRATCH)
        open(s.file, "w").close()
        os.makedirs(folder, exist_ok=True)
        fd = os.open("/dev/fuse", os.O_RDWR)
        assert (
            ctypes.CDLL(None).mount(
                b"storage-find", s.file.encode(), b"fuse", 0, f"fd={fd},rootmode=100000,user_id=0,group_id=0".encode()
            )
            == 0
        )
        if not (pid := os.fork()):
            try:
                s.serve(fd)
            finally:
                os._exit(0)
        os.close(fd)
        s.pid = pid
        s.loop = sh(f"losetup -f --show {s.file}").strip()
        sh(
            f"mkfs.ext4 -q -b 4096 -m 0 -E nodiscard,assume_storage_prezeroed=1 {s.loop} && mount {s.loop} {folder} && rmdir {folder}/lost+found && losetup -d {s.loop}"
        )

    def remove(s):
        sh(f"umount {s.folder} || umount -l {s.folder}; sleep .5; umount -l {s.file}", False)
        os.kill(s.pid, 9)
        os.waitpid(s.pid, 0)

    def serve(s, fd):
        while True:
            m = os.read(fd, MB + 4096)
            op, unique = struct.unpack_from("<IQ", m, 4)
            out, err = b"", 0
            if op in (15, 16):
                at, n = struct.unpack_from("<QI", m, 48)
                blocks = slice(at // 4096, (at + n + 4095) // 4096)
            if op == 26:
                out = struct.pack("<IIIIHHIIHH32x", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, MB, 1, 256, 0)  # INIT
            elif op in (3, 4):
                out = struct.pack(
                    "<QII6Q10I", 3600, 0, 0, 1, s.size, s.size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
                )
            elif op == 14:
                out = struct.pack("<QII", 0, 1, 0)  # OPEN, with no cache
            elif op == 15:
                out, err = (b"", errno.EIO) if any(s.bad[blocks]) else (s.data[at : at + n], 0)  # READ
            elif op == 16 and s.bad[-1]:
                err = errno.EIO
            elif op == 16:
                s.data[at : at + n] = m[80 : 80 + n]
                s.bad[blocks] = bytes(blocks.stop - blocks.start)
                out = struct.pack("<II", n, 0)
            elif op in (2, 36, 42):
                continue
            else:
                err = errno.ENOSYS
            os.write(fd, struct.pack("<IiQ", 16 + len(out), -err, unique) + out)

    def spoil(s, path, block=0):
        """Makes one sector of a file bad."""
        with open(path, "rb") as f:
            os.fsync(f.fileno())
            s.bad[struct.unpack("i", fcntl.ioctl(f, 1, struct.pack("i", block)))[0]] = 1  # FIBMAP
            os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            os.pread(fd := os.open(path, os.O_RDONLY), 1, block * 4096)
            unsure("the sector can still be read")
        except OSError as e:
            assert e.errno == errno.EIO
        finally:
            os.close(fd)


def cluster_with_disk(i, **k):
    """A cluster whose node i is on a Disk, which is c.disk."""

    def pre(c):
        c.disk = Disk(c.nodes[i]["dir"])
        atexit.register(lambda: (c.stop(), c.disk.remove()))

    return Cluster(pre=pre, **k)


def asleep_at(c, name, home):
    """Leaves the stack asleep on that node, with its replicas unloaded."""
    c.sleep(name)
    if c.home(name) != home:
        r = c.tw("move", name, f"n{home}")
        assert r.returncode == 0, r.stderr
    end = time.time() + 60
    while time.time() < end:
        links = []
        for p in c.p:
            for fd in glob.glob(f"/proc/{p.pid}/fd/*"):
                try:
                    links.append(os.readlink(fd))
                except OSError:
                    pass
        if not any("/blocks." in l for l in links):
            return
        time.sleep(0.5)
    unsure("the replicas did not unload")


def replica_file(c, i, pattern):
    return glob.glob(f'{c.nodes[i]["dir"]}/groups/*/machine/{pattern}')[0]


def flip(path, at=40):
    with open(path, "r+b") as f:
        f.seek(at)
        b = f.read(1)
        f.seek(at)
        f.write(bytes([b[0] ^ 255]))
