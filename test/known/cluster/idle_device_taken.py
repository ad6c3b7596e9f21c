"""Just after an app with an SQLite database has slept, another program binds a file to its loop device, as `mount -o loop`
does if that is the first free one. The app must wake with its memory. --control: the device is left alone.
"""

import atexit
import os
import re

from lib import CONTROL, SCRATCH, Cluster, app, sh, unsure, verdict

SERVER = """
import http.server, os, sqlite3
boot, db = os.urandom(4).hex().encode(), sqlite3.connect('/data/db')
db.execute('CREATE TABLE IF NOT EXISTS t (v)')
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(s): s.send_response(200); s.send_header('Content-Length', len(boot)); s.end_headers(); s.wfile.write(boot)
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), Handler).serve_forever()
"""


def own_device():
    mounts = open(f"/proc/{c.p[0].pid}/mountinfo").read()
    return re.search(rf"{re.escape(c.nodes[0]['dir'])}/mounts/a\..* (/dev/loop\d+) ", mounts)[1]


def bound():
    return sh(f"losetup --noheadings --output NAME --associated {disk}").split()


c, disk = Cluster(n=1), f"{SCRATCH}/disk"
c.deploy("a", app(Procfile="web: /usr/bin/python3 s.py", s_py=SERVER), "--idle", "1h")
sh(f"truncate -s 1M {disk}")
atexit.register(lambda: [sh(f"losetup --detach {device}") for device in bound()])
for _ in range(10):  # any node on the machine may remove the device first
    before, device = c.until("a", "/"), own_device()
    c.sleep("a")
    if CONTROL:
        break
    sh(f"test -b {device} && losetup {device} {disk}", check=False)
    if bound():
        held = os.open(device, os.O_RDONLY | os.O_EXCL)  # as a mount holds it
        break
else:
    unsure("the device was never free")
after = c.until("a", "/")
verdict(after.b != before.b, f"before the sleep the app said {before}, and after it {after}")
