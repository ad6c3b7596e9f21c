"""`restart` of an app with a fixed PORT fails requests. Eight clients send requests that take 50 ms. The control
leaves PORT to the platform.
"""

import threading
import time

from common import limit, ready
from lib import CONTROL, Cluster, app, unsure, verdict

limit(170)
c = Cluster(n=3)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
require('http').createServer((q, r) => setTimeout(() => r.end('ok'), +q.url.slice(1))).listen(process.env.PORT)""",
    ),
    *([] if CONTROL else ["-e", "PORT=3000"]),
)
ready(c, "a")
quick, slow, stop = [], [], False


def client(via):
    while not stop:
        quick.append(c.get("a", "/50", via=via, timeout=20).st)


def restart():
    r = c.tw("restart", "a")
    if r.returncode:
        unsure("restart failed: " + r.stderr)


clients = [threading.Thread(target=client, args=(i % 3,), daemon=True) for i in range(8)]
for t in clients:
    t.start()
for _ in range(3):
    time.sleep(1)
    restart()
stop = True
for t in clients:
    t.join()
for _ in range(2):  # one request of 2.5 s, with nothing else going on
    t = threading.Thread(target=lambda: slow.append(c.get("a", "/2500", timeout=20).st))
    t.start()
    time.sleep(0.2)
    restart()
    t.join()
count = lambda v: {k: v.count(k) for k in set(v)}
verdict(
    set(quick + slow) - {200, 503},
    f"expected every request to be answered or held; in 3 restarts the 50 ms requests got {count(quick)}, and in 2 more the 2.5 s request got {slow}",
)
