"""Requests that begin after the home was killed get a 502, which is not safe to retry, although no app can have
seen them. The control kills the third node, which is neither the home nor the entry.
"""

import threading
import time

from common import limit, ready
from lib import CONTROL, Cluster, app, verdict

limit(175)
c = Cluster(n=3)
c.deploy(
    "a",
    app(Procfile="web: node s.js", s_js="require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT)"),
)
ready(c, "a")
late = []
total = 0
for _ in range(3):
    home = c.home("a")
    entry, third = (home + 1) % 3, (home + 2) % 3
    record = []
    stop = False

    def client(pause):
        while not stop:
            t = time.time()
            record.append((t, c.get("a", "/", via=entry, body=b"x", timeout=15).st))
            time.sleep(pause)

    clients = [threading.Thread(target=client, args=(0.005 * (i + 1),), daemon=True) for i in range(12)]
    for t in clients:
        t.start()
    time.sleep(2)
    victim = third if CONTROL else home
    c.p[victim].kill()
    killed = time.time()
    c.p[victim].wait()
    time.sleep(3)
    stop = True
    for t in clients:
        t.join()
    after = [(t - killed, st) for t, st in record if t > killed]
    total += len(after)
    late += [f"{1000 * t:.0f} ms" for t, st in after if st == 502]
    c.start(victim)
    time.sleep(5)
    ready(c, "a")
verdict(
    late,
    f"expected an answer or a 503 for each of {total} requests begun after the kill; {len(late)} got 502, begun this long after it: {late[:12]}",
)
