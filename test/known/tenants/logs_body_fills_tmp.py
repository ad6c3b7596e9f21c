"""The API writes a multipart body of any size to the node's temporary folder, on a call that takes no body: GET
/v1/apps/NAME/logs. A token for one app sends 400 MB; the app need not exist. Other calls stop at 1 MiB. The control
sends the same bytes as text/plain.
"""

import atexit
import os
import socket
import time

from common import guard_memory, limited
from lib import CONTROL, Cluster, SCRATCH, sh, verdict

tmp = f"{SCRATCH}/tmp"
os.mkdir(tmp)
sh(f"mount -t tmpfs -o size=500m tenants {tmp}")
atexit.register(sh, f"umount -l {tmp}", False)
os.environ["TMPDIR"] = tmp
c = Cluster(n=3)
guard_memory(c)
token = limited(c, "ci", "mine")


def used():
    s = os.statvfs(tmp)
    return (s.f_blocks - s.f_bfree) * s.f_frsize >> 20


host, port = c.nodes[0]["api"].split(":")
s = socket.create_connection((host, int(port)), timeout=10)
sent = 0
s.sendall(
    f"GET /v1/apps/mine/logs?lines=1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {1 << 40}\r\n"
    f'Content-Type: {"text/plain" if CONTROL else "multipart/form-data; boundary=b"}\r\n\r\n'
    '--b\r\nContent-Disposition: form-data; name="f"; filename="f"\r\n\r\n'.encode()
)
try:
    while sent < 400:
        s.sendall(b"x" * (1 << 20))
        sent += 1
except OSError:
    pass
time.sleep(1)
held = used()
s.close()
verdict(
    held > 64,
    f"expected the body to be ignored or refused; the node took {sent} MiB and holds {held} MiB in its temporary folder",
)
