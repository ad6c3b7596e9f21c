"""Outbound connections that the app has closed still count against its 512, for as long as the other end stays
open. The app gives up 520 calls, 20 at a time, to a server that hangs. Then it calls a healthy one. In the control
the first server closes too.
"""

import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, app, say, unsure, verdict

limit(170)
flags = outside(
    f"""
import socket, threading, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
hung, healthy, kept = socket.create_server(('', 81), backlog=1000), socket.create_server(('', 80)), []
def close_after(s):
    while s.recv(999): pass
    s.close()
def hang():
    while True:
        kept.append(hung.accept()[0])
        if {CONTROL}: threading.Thread(target=close_after, args=(kept[-1],), daemon=True).start()
threading.Thread(target=hang, daemon=True).start(); print('up')
while True: s, _ = healthy.accept(); s.recv(999); s.sendall(b'answer'); s.close()
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
const call = (port, ms) => new Promise(done => {
  const s = require('net').connect(port, process.env.OUTSIDE), end = how => { s.destroy(); done(how) };
  s.on('data', b => end('' + b)).on('error', e => end(e.code)).write('question'); setTimeout(end, ms, 'timeout');
});
require('http').createServer(async (q, r) => {
  if (q.url == '/hung') await Promise.all(Array.from({length: 20}, () => call(81, 100)));
  r.end(q.url == '/healthy' ? await call(80, 5000) : 'ok');
}).listen(process.env.PORT)""",
    ),
    "-e",
    "OUTSIDE=" + OUTSIDE,
)
ready(c, "a")
if c.get("a", "/healthy").b != b"answer":
    unsure("the healthy server cannot be reached")
for _ in range(26):
    c.get("a", "/hung")
results = []
for wait in (2, 2) if CONTROL else (2, 40, 40):
    time.sleep(wait)
    results.append(c.get("a", "/healthy").b.decode())
say(c.tw("logs", "a").stdout.splitlines()[-1:])
verdict(
    results[-1] != "answer",
    f"expected an app with no open connection to reach a healthy server; 2, 42 and 82 s after it closed the last, it got {results}",
)
