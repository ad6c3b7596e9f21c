"""An app whose health checks fail without a status (it drops the connection, or never answers) is reported `200 ok`
once it sleeps. In the control the checks fail with a 500.
"""

import time

from common import limit, ready
from lib import CONTROL, Cluster, app, unsure, verdict

limit(150)
c = Cluster(n=3)
folder = app(
    Procfile="web: node s.js",
    s_js="""
let mode = 'well';
require('http').createServer((q, r) => {
  if (q.url != '/healthz') { mode = q.url.slice(1) || mode; return r.end('ok') }
  if (mode == 'drops') q.socket.destroy();
  else if (mode != 'hangs') { r.statusCode = mode == 'well' ? 200 : 500; r.end(mode) }
}).listen(process.env.PORT)""",
)
results = {}
for name in "drops", "hangs":
    c.deploy(name, folder, "--health-path", "/healthz", "--idle", "3s")
    ready(c, name)
    c.get(name, "/fails" if CONTROL else "/" + name)
    before = c.get(name, "/healthz", timeout=8).st
    if before == 200:
        unsure("the check did not fail")
    time.sleep(10)  # it falls asleep
    results[name] = (before or "no answer", c.get(name, "/healthz", timeout=8).st or "no answer")
verdict(
    any(after == 200 for _, after in results.values()),
    f"expected no 200 for an app that failed its last check; before and after its sleep the checks gave {results}",
)
