"""The app exits in mid-response while up to 256 KiB of the request's body are still to come. A client that stops
sending once the answer has begun is never told. In the control it has sent the whole body.
"""

import time

from common import dial, limit, read_all, ready
from lib import CONTROL, Cluster, app, unsure, verdict

limit(150)
c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
require('http').createServer((q, r) => {
  if (q.method == 'GET') return r.end('ok');
  q.resume(); r.write('the first half'); setTimeout(() => process.exit(1), 500);
}).listen(process.env.PORT)""",
    ),
)
results = {}
for way, step in ("home", 0), ("other", 1):
    ready(c, "a")
    s = dial(c, (c.home("a") + step) % 3, 35)
    s.sendall(
        b"POST / HTTP/1.1\r\nHost: a.localhost\r\nContent-Length: 100000\r\n\r\n"
        + b"x" * (100_000 if CONTROL else 50_000)
    )
    got, results[way] = read_all(s)
    s.close()
    time.sleep(1)
    if b"the first half" not in got:
        unsure(f"the response had not begun: {got[:80]}")
verdict(
    "silent" in results.values(), f"expected the connection to be cut when the app exited; 35 s later it was {results}"
)
