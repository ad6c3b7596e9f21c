"""Memory that a woken app has not touched again counts against nothing, so one leaking process grows to over five
times --memory, and its images with it. An app with --memory 128M leaks 70 MB for each request, and sleeps after
each. The control does not sleep, and is killed at its second.
"""

import time

from common import free_mb, small_disks
from lib import CONTROL, Cluster, app, say, unsure, verdict

APP = """
import os, http.server
leak = []
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(s):
        leak.append(os.urandom(70 << 20)); body = b'%d' % (70 * len(leak))
        s.send_response(200); s.send_header('Content-Length', len(body)); s.end_headers(); s.wfile.write(body)
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), H).serve_forever()
"""
c = Cluster(n=3, pre=small_disks("1200m"))
c.deploy("a", app(Procfile="web: python3 s.py", s_py=APP), "--memory", "128M", "--disk", "128M")
before, most, least = min(free_mb(c, i) for i in range(3)), 0, 1 << 30
for turn in range(8):
    r = c.get("a", "/", timeout=20)
    most = max(most, int(r.b) if r.st == 200 else 0)
    if not CONTROL:
        c.sleep("a")
        time.sleep(1)
    free = [free_mb(c, i) for i in range(3)]
    least = min(least, *free)
    say(r, free)
if not most:
    unsure("the app never answered")
verdict(
    most > 2 * 128,
    f"expected the app to be stopped near 128 MiB; it held {most} MiB, and the fullest disk went from {before} to {least} MiB free",
)
