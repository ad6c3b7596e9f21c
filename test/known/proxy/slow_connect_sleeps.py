"""An app has connected and sent its question, but the node's own connection is still being made. The app is put to
sleep. The server's listen queue is full for 8 s, as an overloaded one's is. In the control it accepts at once, and
takes the 8 s to answer.
"""

import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, SCRATCH, app, verdict

limit(120)
flags = outside(
    f"""
import socket, time, os
l = socket.create_server(('', 80), backlog=0); filler = None if {CONTROL} else socket.create_connection(('127.0.0.1', 80)); print('up')
while not os.path.exists('called'): time.sleep(.05)
time.sleep(6.5)
if filler: l.accept()
s, _ = l.accept(); s.recv(999); time.sleep(1.5); s.sendall(b'answer'); time.sleep(60)
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
let result = 'not called';
require('http').createServer((q, r) => {
  if (q.url == '/call') { result = 'waiting'; require('net').connect(80, process.env.OUTSIDE).on('data', b => result = '' + b).on('error', e => { if (result == 'waiting') result = e.code }).write('question') }
  r.end(result);
}).listen(process.env.PORT)""",
    ),
    "--idle",
    "2s",
    "-e",
    "OUTSIDE=" + OUTSIDE,
)
ready(c, "a")
c.get("a", "/call")
open(f"{SCRATCH}/called", "w")
time.sleep(16)
c.get("a", "/")
time.sleep(0.5)
result = c.get("a", "/").b.decode()
verdict(
    result != "answer",
    f"expected the app to stay awake for an answer that takes under 15 s; its call ended with {result}",
)
