"""A Node app has paused the output of a child, so the Unix socket between them is full. The sleep succeeds, the
wake cannot refill the socket, and the app boots with no SIGTERM. --control leaves the sleep out.
"""

import time

from common import kept_or_stopped, nap, ok, start
from lib import app, verdict

c, boot = start(
    app(
        Procfile="web: node s.js\n",
        s_js="""
const boot = JSON.stringify(Math.random()), SIZE = 64 * 32768
const child = require('child_process').spawn('sh', ['-c', 'sleep .5; dd if=/dev/urandom bs=32k count=64 iflag=fullblock']); child.stdout.pause()
require('http').createServer(async (q, r) => {
  if (q.url == '/boot') return r.end(boot)
  let got = 0; for await (const piece of child.stdout) got += piece.length
  r.end(JSON.stringify([SIZE, got]))
}).listen(process.env.PORT)
""",
    )
)
time.sleep(2)
nap(c, "a")
kept_or_stopped(c, "a", boot)
want, got = ok(c.get("a", "/read", timeout=20))
verdict(got != want, f"expected {want} bytes from the child, got {got}")
