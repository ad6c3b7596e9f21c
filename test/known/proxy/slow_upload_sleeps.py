"""An app is put to sleep in the middle of an outbound upload that carries data all the time. The server takes 7 MB
at 80 kB/s, in 90 s. In the control it takes them at 1 MB/s.
"""

import os
import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, SCRATCH, app, unsure, verdict

limit(175)
SIZE, RATE = 7_200_000, 1_000_000 if CONTROL else 80_000
flags = outside(
    f"""
import socket, time
l = socket.create_server(('', 80)); l.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384); print('up')
s, _ = l.accept(); n = 0; began = last = time.time(); gap = 0; how = 'whole'
try:
    while n < {SIZE}:
        b = s.recv(8000)
        if not b: how = 'closed'; break
        n += len(b); gap = max(gap, time.time() - last); last = time.time(); time.sleep(max(0, began + n / {RATE} - last))
    s.sendall(b'stored')
except OSError as e: how = type(e).__name__
open('result', 'w').write(f'{{how}} {{n}} {{time.time() - began:.0f}} {{gap:.2f}}'); time.sleep(60)
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js=f"""
require('http').createServer((q, r) => {{
  if (q.url == '/send') require('net').connect(80, process.env.OUTSIDE).on('error', e => console.log(e.code)).write(Buffer.alloc({SIZE}));
  r.end('ok');
}}).listen(process.env.PORT)""",
    ),
    "--idle",
    "3s",
    "-e",
    "OUTSIDE=" + OUTSIDE,
)
ready(c, "a")
c.get("a", "/send")
while not os.path.exists(f"{SCRATCH}/result"):
    time.sleep(0.5)
time.sleep(0.2)
how, n, took, gap = open(f"{SCRATCH}/result").read().split()
slept = c.get("a", "/").wake
if how != "whole" and (float(gap) >= 2 or not slept):
    unsure(f"the upload ended with {how}; longest pause {gap} s, wake {slept}")
verdict(
    how != "whole", f"expected all {SIZE} bytes; the server got {n} in {took} s ({how}), with no pause over {gap} s"
)
