"""A whole cluster is stopped in order, the app's home last, so that only it has the image. All start again, the home 2 s late, while a client waits.
--control: the home starts first.
"""

import threading
import time

from lib import CONTROL, Cluster, app, unsure, verdict

GAP_SECONDS = 2
SERVER = """
const boot = String(Math.random());
require('http').createServer((request, response) => response.end(boot)).listen(process.env.PORT);
"""

c = Cluster()
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER), "--idle", "1h")
before, home = c.until("a", "/"), c.home("a")
others = [i for i in range(3) if i != home]
for i in [*others, home]:
    c.p[i].terminate()
    time.sleep(GAP_SECONDS)
for node in c.p:
    node.wait(100)

early, late = ([home], others) if CONTROL else (others, [home])
for i in early:
    c.start(i)
rest = threading.Timer(GAP_SECONDS, lambda: [c.start(i) for i in late])
rest.start()
after = c.until("a", "/", via=early[0])
rest.join()
if (before.st, after.st) != (200, 200):
    unsure(f"no answer: {before}, {after}")
verdict(after.b != before.b, f"expected the app to keep its memory: {before}, then {after}")
