"""Any Procfile line with "-permission" in it, here a worker's file name, switches Node's clock fix off. Control:
the file has another name.
"""

import time

from common import ok
from lib import CONTROL, Cluster, app, verdict

name = "sync-roles" if CONTROL else "sync-permissions"
c = Cluster()
c.deploy(
    "a",
    app(
        Procfile=f"web: node s.js\nsync: node {name}.js",
        **{name + "_js": "setInterval(() => {}, 1e6)"},
        s_js="require('http').createServer((q, r) => r.end('' + (Date.now() - performance.timeOrigin - performance.now()))).listen(process.env.PORT)",
    ),
)
ok(c.get("a", "/"))
c.sleep("a")
time.sleep(8)
behind = float(ok(c.get("a", "/")).b) / 1000
verdict(
    abs(behind) > 1,
    f"expected performance.timeOrigin + performance.now() to be the time of day after a sleep of 8 s; it is {behind:.1f} s behind",
)
