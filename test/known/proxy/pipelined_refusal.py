"""A request that is pipelined behind one that takes 4.5 to 4.9 s is refused, although the app is awake and idle.
The app closes after each answer, as `php -S` and gunicorn's default worker do. In the control the client sends the
second request after the first answer.
"""

import re
import threading

from common import dial, limit, read_all, ready
from lib import CONTROL, Cluster, app, verdict

limit(120)
c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
require('http').createServer((q, r) => setTimeout(() => r.setHeader('Connection', 'close').end('ok'), +q.url.slice(1))).listen(process.env.PORT)""",
    ),
)
ready(c, "a")
results = {}


def pair(ms, via):
    s = dial(c, via)
    s.sendall(f"GET /{ms} HTTP/1.1\r\nHost: a.localhost\r\n\r\n".encode())
    got = s.recv(4096) if CONTROL else b""
    s.sendall(b"GET /0 HTTP/1.1\r\nHost: a.localhost\r\nConnection: close\r\n\r\n")
    results[ms, via] = [int(x) for x in re.findall(rb"HTTP/1.1 ([2-5]\d\d)", got + read_all(s)[0])]


pairs = [threading.Thread(target=pair, args=(ms, via)) for ms in (1000, 4550, 4650, 4750, 6000) for via in range(3)]
for t in pairs:
    t.start()
for t in pairs:
    t.join()
wrong = {k: v for k, v in sorted(results.items()) if v != [200, 200]}
verdict(
    wrong,
    f"expected 200 and 200; {len(wrong)} of {len(results)} pairs, by (milliseconds of the first, node), got {wrong}",
)
