"""An app begins its answer, and then a read of one of the release's files never returns, in a cluster of one.
A fanotify listener that does not answer stands in for the disk. --control: the read returns.
"""

import ctypes
import glob
import os

from common import deploy
from lib import CONTROL, Cluster, verdict

FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_ACCESS_PERM, AT_FDCWD = 4, 1, 0x20000, -100

c = Cluster(n=1)
deploy(c, "a")
home, libc = c.home("a"), ctypes.CDLL(None, use_errno=True)
[path] = glob.glob(f"{c.nodes[home]['dir']}/releases/**/page.txt", recursive=True)
listener = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
assert listener >= 0, os.strerror(ctypes.get_errno())
if not CONTROL:
    marked = libc.fanotify_mark(listener, FAN_MARK_ADD, ctypes.c_uint64(FAN_ACCESS_PERM), AT_FDCWD, path.encode())
    assert marked == 0, os.strerror(ctypes.get_errno())
answer = c.get("a", "/file", via=home, timeout=45)
os.close(listener)
verdict(answer.t >= 45, f"expected the request to end within 45 s; got {answer}")
