"""The limit of 8 GiB unpacked is lifted by one folder entry with a negative size: a 300 KB upload writes until the
disk is full. The archive has a folder and a 9 GiB file of zeros. In the control the folder's size is 0.
"""

import tarfile
import threading
import time

from common import free_mb, limited, small_disks, upload, zstd, zstd_zeros
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3, pre=small_disks("600m"))
token = limited(c, "ci", "mine")


def header(name, kind, size):
    t = tarfile.TarInfo(name)
    t.type, t.size = kind, size
    return t.tobuf(tarfile.GNU_FORMAT)


archive = zstd(
    header("d", tarfile.DIRTYPE, 0 if CONTROL else -1 << 50) + header("big", tarfile.REGTYPE, 9 << 30)
) + zstd_zeros((9 << 30) + (1 << 17))
before = least = free_mb(c, 0)
answer = []
t = threading.Thread(target=lambda: answer.append(upload(c, token, archive)[1]))
t.start()
while t.is_alive():
    least = min(least, free_mb(c, 0))
    time.sleep(0.002)
r = answer[0]
if r.st == 0:
    unsure(repr(r))
verdict(
    r.st == 200 or before - least > 200,
    f"expected a refusal before anything is unpacked; {len(archive) >> 10} KiB took the disk from {before} to {least} MiB free, and got {r.st} {r.b[-70:]!r}",
)
