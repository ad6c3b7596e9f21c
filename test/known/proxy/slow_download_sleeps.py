"""An app is put to sleep in the middle of a download that it reads steadily, as an import does. There is no 60 s of
grace here. It reads 12 MB at 300 kB/s, with an idle time of 3 s. In the control the server is the one that sets
that pace.
"""

import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, app, say, verdict

limit(150)
SIZE, RATE = 12_000_000, 300_000
flags = outside(
    f"""
import socket, time
l = socket.create_server(('', 80)); print('up')
s, _ = l.accept(); s.recv(99)
try:
    for _ in range({SIZE} // 10000): s.sendall(b'x' * 10000); time.sleep({CONTROL} * 10000 / {RATE})
    s.close()
except OSError: pass
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: python3 a.py",
        a_py=f"""
import http.server, os, socket, threading, time
got, how = 0, 'reading'
def download():
    global got, how
    s = socket.create_connection((os.environ['OUTSIDE'], 80)); s.sendall(b'question')
    try:
        while b := s.recv(10000): got += len(b); time.sleep({not CONTROL} * len(b) / {RATE})
        how = 'ended'
    except OSError as e: how = type(e).__name__
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == '/start': threading.Thread(target=download).start()
        self.send_response(200); self.end_headers(); self.wfile.write(f'{{how}} {{got}}'.encode())
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), Handler).serve_forever()
""",
    ),
    "--idle",
    "3s",
    "-e",
    "OUTSIDE=" + OUTSIDE,
)
ready(c, "a")
c.get("a", "/start")
time.sleep(50)
r = c.get("a", "/")
say("after 50 s:", r)
while r.b.startswith(b"reading"):
    time.sleep(1)
    r = c.get("a", "/")
verdict(r.b != b"ended %d" % SIZE, f"expected the download to end with {SIZE} bytes, got {r.b.decode()}")
