"""A client sends anything after its request (a pipelined one, or a stray line end) and then resets the connection.
The app's connection stays open, so a long poll with no one behind it keeps the stack awake. The control sends
nothing more.
"""

import time

from common import dial, limit, ready, reset
from lib import CONTROL, Cluster, app, unsure, verdict

limit(120)
c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
let open = 0;
require('http').createServer((q, r) => { if (q.url == '/') return r.end('' + open); open++; q.socket.on('close', () => open--) }).listen(process.env.PORT)""",
    ),
)
ready(c, "a")
clients = [dial(c, via) for via in range(3)]
for s in clients:
    s.sendall(b"GET /poll HTTP/1.1\r\nHost: a.localhost\r\n\r\n")
time.sleep(1)
if c.get("a", "/").b != b"3":
    unsure("the polls did not reach the app")
for s in clients:
    s.sendall(b"" if CONTROL else b"GET / HTTP/1.1\r\nHost: a.localhost\r\n\r\n")
    time.sleep(0.2)
    reset(s)
time.sleep(40)
left = int(c.get("a", "/").b)
verdict(left, f"expected the app's connections to be closed at once; 40 s after the resets {left} of 3 were open")
