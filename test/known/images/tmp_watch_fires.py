"""Every wake tells an app that watches a folder in /tmp that each file there has changed. --control leaves the
sleeps out.
"""

import time

from common import kept_or_stopped, nap, ok, start
from lib import app, verdict

c, boot = start(
    app(
        Procfile="web: node s.js\n",
        s_js="""
const fs = require('fs'), boot = JSON.stringify(Math.random()), events = []
fs.mkdirSync('/tmp/inbox'); for (const name of 'abc') fs.writeFileSync('/tmp/inbox/' + name, name)
fs.watch('/tmp/inbox', (what, name) => events.push(what + ' ' + name))
require('http').createServer((q, r) => r.end(q.url == '/boot' ? boot : JSON.stringify(events))).listen(process.env.PORT)
""",
    )
)
for _ in range(2):
    nap(c, "a")
    kept_or_stopped(c, "a", boot)
    time.sleep(0.5)
got = ok(c.get("a", "/events"))
verdict(got != [], f"expected no event, got {got}")
