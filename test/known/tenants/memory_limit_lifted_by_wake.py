"""After a wake, the room given for forked workers' copies is never taken back, so the app may hold several times
--memory. An app with --memory 200M has 100 MB that 8 workers share. It sleeps and wakes, the workers read it and
exit, and one process then takes 600 MB of new memory. The control does not sleep.
"""

import time

from lib import CONTROL, Cluster, app, unsure, verdict

APP = """
import os, http.server, zlib
table = os.urandom(100 << 20); go, tell = os.pipe(); workers = []; hoard = []
for _ in range(8):
    workers.append(os.fork())
    if not workers[-1]: os.read(go, 1); zlib.crc32(table); os.write(1, b'read\\n'); os.read(go, 1); os._exit(0)
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(s):
        if s.path == '/work': os.write(tell, b'x' * 8)
        if s.path == '/quit': os.write(tell, b'x' * 8); [os.waitpid(w, 0) for w in workers]
        if s.path == '/grow': hoard.append(os.urandom(600 << 20))
        body = [l for l in open('/proc/self/status') if 'RssAnon' in l][0].split()[1].encode()
        s.send_response(200); s.send_header('Content-Length', len(body)); s.end_headers(); s.wfile.write(body)
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), H).serve_forever()
"""
c = Cluster(n=3)
c.deploy("a", app(Procfile="web: python3 s.py", s_py=APP), "--memory", "200M")
if not CONTROL:
    c.sleep("a")
    if c.get("a", "/").wake != "image":
        unsure("it did not wake from its image")
c.get("a", "/work")
end = time.time() + 30
while c.tw("logs", "a").stdout.count(" read\n") < 8 and time.time() < end:
    time.sleep(0.5)
if c.get("a", "/quit", timeout=20).st != 200:
    unsure("the workers did not exit")
time.sleep(10)
r = c.get("a", "/grow", timeout=30)
verdict(
    r.st == 200,
    "expected the app to be killed at its limit of 200 MiB; "
    + (f"its one process holds {int(r.b) >> 10} MiB and serves" if r.st == 200 else f"the request got {r.st}"),
)
