"""A question does not put sleep off if the app had the last word on that connection over 60 s before, such as a
pong or an acknowledgement. The app answers the server's ping, and 62 s later asks a question that takes 12 s. In
the control it does not answer the ping.
"""

import time

from common import OUTSIDE, limit, outside, ready
from lib import CONTROL, Cluster, app, unsure, verdict

limit(160)
flags = outside(
    """
import socket, time
l = socket.create_server(('', 80)); print('up')
s, _ = l.accept(); s.sendall(b'ping')
while b'question' not in s.recv(99): pass
time.sleep(12)
try: s.sendall(b'answer'); time.sleep(60)
except OSError: pass
"""
)
c = Cluster(n=1, flags=flags)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
let result = 'not asked', s;
require('http').createServer((q, r) => {
  if (q.url == '/open') s = require('net').connect(80, process.env.OUTSIDE).on('error', e => { if (result != 'answer') result = e.code })
    .on('data', b => b == 'ping' ? process.env.PONG && s.write('pong') : result = '' + b);
  if (q.url == '/ask') { result = 'waiting'; s.write('question') }
  r.end(result);
}).listen(process.env.PORT)""",
    ),
    "--idle",
    "3s",
    "-e",
    "OUTSIDE=" + OUTSIDE,
    *([] if CONTROL else ["-e", "PONG=1"]),
)
ready(c, "a")
c.get("a", "/open")
end = time.time() + 62
while time.time() < end:  # visitors keep it awake
    time.sleep(0.5)
    if c.get("a", "/").b != b"not asked":
        unsure("the connection ended early")
c.get("a", "/ask")
time.sleep(15)
c.get("a", "/")
time.sleep(0.5)
result = c.get("a", "/").b.decode()
verdict(
    result != "answer", f"expected the app to stay awake for an answer that takes 12 s; its call ended with {result}"
)
