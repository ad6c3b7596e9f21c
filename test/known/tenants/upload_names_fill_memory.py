"""An upload of about 3 MB makes a node take gigabytes of memory: each folder's name keeps its whole tar header
alive, up to 1 MiB. The archive has 2,500 folders named like "d7/////...", a megabyte long. The script kills a node
at 1,500 MiB. The control's entries are empty files.
"""

import tarfile
import threading
import time

from common import guard_memory, limited, rss_mb, upload
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3)
guard_memory(c, 1500)
token = limited(c, "ci", "mine")


def header(name, kind, size=0):
    t = tarfile.TarInfo(name)
    t.type, t.size = kind, size
    return t.tobuf(tarfile.GNU_FORMAT)


def raw(data):
    return (len(data) << 3).to_bytes(3, "little") + data


slashes = (((1 << 20) | 2).to_bytes(3, "little") + b"/") * 7
archive = b"\x28\xb5\x2f\xfd\x00\x58"
for i in range(2500):
    archive += raw(header("././@LongLink", tarfile.GNUTYPE_LONGNAME, (7 << 17) + 512) + f"d{i}".encode()) + slashes
    archive += raw(b"/" * (511 - len(f"d{i}")) + b"." + header("x", tarfile.REGTYPE if CONTROL else tarfile.DIRTYPE))
archive += raw(bytes(1024)) + b"\x01\x00\x00"
before = most = rss_mb(c.p[0].pid, "RssAnon")
answer = []
t = threading.Thread(target=lambda: answer.append(upload(c, token, archive, timeout=120)[1]))
t.start()
while t.is_alive():
    most = max(most, rss_mb(c.p[0].pid, "RssAnon"))
    time.sleep(0.01)
r = answer[0]
if r.st == 0 and not c.overgrown:
    unsure(repr(r))
verdict(
    most - before > 1000,
    f"expected a bounded cost; {len(archive) >> 10} KiB took the node from {before} to {most} MiB"
    + (", where the script killed it" if c.overgrown else f", and got {r.st}"),
)
